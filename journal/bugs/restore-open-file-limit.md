# `lanecast restore` ran out of file descriptors

- **Found by** a model testing the product's dependence on its host.
- **How it showed:** under a soft limit of 1,024, the restore of a backup with 1,155 run files failed with "Too many open files".
- **Cause:** an ID index keeps each run file open, and only processes that open a socket raised the soft limit.
- **Fix:** the command raises it first.
- **Test:** `restore_raises_the_soft_open_file_limit`.
- **Cost:** none.
