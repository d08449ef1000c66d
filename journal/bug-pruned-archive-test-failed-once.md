# A test of a pruned archive failed once

`checkpoints::pruned_archive_restores_ids_results_and_statements` failed once at a load average of 200 on 32 cores, during the work on [unconfirmed copies](bugs/copies-withhold-results.md). Its output was lost, so
neither the failed step nor the cause is known. It then passed 13 reruns.
