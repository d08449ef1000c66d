# `export -o /dev/stdout >> FILE` deleted the earlier rows

**Found by** a model testing the clients and connectors.

**How it showed.** The file held only the last export.

**Cause.** The path resolved to the redirected file, which was replaced by a rename.

**Fix.** Paths of descriptors are opened for appending.

**Test.** `export_to_a_file_descriptor_keeps_the_earlier_content`.
