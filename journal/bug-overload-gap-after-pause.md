# Open: a short pause before a saturating overload causes gaps above 2 s

- **Found by** a model testing 0.2.0 under stress, with gaps of up to 8 s. The fixes of elections shortened them.
- **How it shows:** each lane node receives at most 16 MB/s, the banks offer three times that, and one node is paused for 300 ms just before. Four runs on 4 CPUs of a busy
  machine had longest gaps of 0.43, 2.27, 0.12 and 2.39 s. The last had 36 elections and no resignation.
- **Cause:** not isolated.
- **Test:** none. The script shows it only in some runs.
