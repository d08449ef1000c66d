# The check of an invalid file took twice its documented memory

- **Found by** a model testing the clients.
- **Symptom.** `submit` of 5 million rows, one of them invalid, peaked at 201 MiB instead of about 100.
- **Cause.** The allocator keeps freed memory. It reused neither the buffers of the parallel pass for the sequential one, nor the smaller buffers of a growing vector.
- **Fix.** The buffer is allocated once, and the parallel pass returns its memory. The same file now takes 93 to 103 MiB on 1 to 4 cores. Allocating once alone left 130 to 161.
- **Test.** `file_check_memory` in `lanecast`.
- **Cost.** None was measured.
