# Limits of recoveries, tokens and the audit log that were left

Each was examined again after the last fixes to `recover`. All are from a model's reading, unless they name a case.

| Limit | Why it stays |
| --- | --- |
| A router that exits while its log's disk is full loses the queued audit entries of reads and refused requests (`full_log_disk_loses_audit_entry_of_read`). | They would use up the [space that is reserved for urgent actions](bugs/full_log_disk_loses_urgent_audit_entry.md). Under the supplied units and chart the log is a socket or a pipe, for which the router waits. |
| Two histories that never meet stay undetected (`second_history_stays_undetected`). | No message passes between them, so each has exactly the inputs of a cluster whose other disks are lost. That cluster must serve. |
| Without a control majority, routers refuse everything if lost maps revoked over 128 tokens (`lost_revocations_stop_routers`). | The partition no longer lists those tokens, so serving could accept one. Listing all 1,000 would put them into every configuration record and every renewal of a lease. |
| A node that returns with a map from before a restore of disks causes 503 until `recover` (`node_with_lost_map_stops_routers`). | Its replicas hold a second history. Choosing one loses acknowledged writes, which needs the operator. |
| A generation's ID can repeat, or a creation can remove a valid token, if clocks are wrong (`late_clock_repeats_generation_id`, `wrong_clocks_remove_valid_token`). | The clock is the only input that separates the two cases: see [IDs](bugs/restored_disks_repeat_generation_id.md) and [tokens](bugs/controller_clock_prunes_valid_tokens.md). |
| The printed `recover` command lists a moved survivor that has reached nobody as lost (`recovery_command_lists_isolated_survivor`). | No running process has its address. If it is in `--join` by then, `recover` refuses. |
