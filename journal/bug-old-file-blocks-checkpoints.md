# Open: a member that was moved out blocks its node's checkpoints

**Found by** a model testing the operator's procedures.

**How it shows.** With the old cluster file, the node takes no checkpoint and trims nothing, while `lane wait` had succeeded.

**Cause**, from reading the code. A checkpoint waits for every lane of the node's file, and that lane no longer advances there.

**Fix.** None has been tried.

**Test.** `reproductions/operations/old_file_blocks_checkpoints.py`.
