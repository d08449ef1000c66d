# After a cold restore, a replica of the same backup barred `lane recover`

- **Found by** a model testing the restore procedures.
- **How it showed:** only one member's backup had survived. `lane recover` said that a replica knew a committed entry that the log lacked, although the log had it.
- **Cause:** a restored replica states its earlier frontiers in term 0, and the command compared that term with the log's.
- **Fix:** such a frontier neither bars nor confirms a log, as in an election.
- **Test:** `frontiers_from_before_a_restore_neither_bar_nor_confirm_a_log`.
