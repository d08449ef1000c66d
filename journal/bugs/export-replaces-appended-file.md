# `export -o /dev/stdout >> FILE` deleted the earlier rows

**Found by** a model testing the clients and connectors.

**How it showed.** The file held only the last export.

**Cause.** The path resolved to the redirected file, which was replaced by a rename.

**Fix.** Paths of descriptors are opened for appending.

**Test.** `export_to_a_file_descriptor_keeps_the_earlier_content`.

**A bug of the first fix.** A model testing it found that `-o /dev/stdout > FILE 2>&1` overwrote the first row: the reopened file had its own offset. A path that is
the standard output, also through a link, now uses that descriptor (`reproductions/clients/export_descriptor_overwritten.py`).
