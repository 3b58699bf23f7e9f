# Which bugs stay open, and why?

Each item is one row of [the known issues](../docs/known-issues.md), except that the three ways to lose a last intact text are separate. A name is that of its script.
Ranks: 1 loses data or leaks; 2 is a wrong answer, a false report or an outage from ordinary use; 3 is another outage; 4 is another broken promise.

| Group | Rank 1 | 2 | 3 | 4 | All |
| --- | --- | --- | --- | --- | --- |
| Tried and failed | 3 | 7 | 4 | 3 | 17 |
| Unfixable, or outside the fault model | 7 | 2 | 4 | 5 | 18 |
| Not reached | 4 | 6 | 10 | 19 | 39 |

## Tried and failed

Code was written for each, and the bug still shows.

| Rank | Bug | Result |
| --- | --- | --- |
| 1 | In an import, an older put passes a record without an `id` | [Three patches of the router's rule still leaked](lines-without-id.md). The importer's options were rejected on paper. |
| 2 | [`alternating_lines_delay_revocation`](bugs/alternating_lines_delay_revocation.md) | [Both groupings broke the promised order](grouped-memberships.md). |
| 2 | [`slow_text_misses_visibility_bound`](bugs/slow_text_misses_visibility_bound.md) | Indexing fell from 18 to 7 s, which a busy core exceeds. |
| 2 | [`large_text_waits_for_earlier_large_text`](bugs/large_text_waits_for_earlier_large_text.md) | Both remedies delayed other writes. |
| 2 | [`two_stalling_nodes_raise_search_p99`](bugs/two_stalling_nodes_raise_search_p99.md) | [One run of three holds the guards](stalling-machines.md). |
| 2 | [`flood_slows_searches_of_other_org`](bugs/flood_slows_searches_of_other_org.md) | [Three of four floods still miss 150 ms](isolation.md#four-floods). Its row also has [the small page cache](cold-reads.md). |
| 2 | The design's load | [Not held](wide-profile.md#results), and [builds beside 300 routers](extra-calls.md#the-final-version) still raise the p99. |
| 2 | The p99 in a build on nine machines | [Three changes lowered it, and no run kept the guards](search-load.md). |
| 3 | [`erasures_keep_replacement_from_completing`](bugs/erasures_keep_replacement_from_completing.md) | [A prototype never caught up](interrupted-transfers.md#a-prototype). |
| 3 | [`memory_grows_with_core_count`](bugs/memory_grows_with_core_count.md) | The only setting that met the bound took five times the collections. |
| 3 | [`slow_links_fail_readiness_check`](bugs/slow_links_fail_readiness_check.md) | A longer wait broke the bound of 5 s. Its row also has [`slow_reads_outlast_token_lease`](bugs/slow_reads_outlast_token_lease.md), which was not reached. |
| 4 | [`late_clock_repeats_generation_id`](bugs/late_clock_repeats_generation_id.md) | A wider range of IDs broke cursors after a recovery. |
| 4 | [`split_pauses_revocations`](bugs/split_pauses_revocations.md) | The pause fell from 500 ms to between 6 and 37, and 2 runs of 12 still miss the limit. |
| 4 | [`upgraded_replicas_stay_outside_copysets`](bugs/upgraded_replicas_stay_outside_copysets.md) | [Four kinds of exchange missed the goal, or copied too much](copyset-exchanges.md). |

## Unfixable, or outside the fault model

Each entry has the argument. None is a formal proof.

| Rank | Bug | Reason |
| --- | --- | --- |
| 1 | [`changed_row_returns_revoked_document`](bugs/changed_row_returns_revoked_document.md) | Outside the fault model. [Four options were rejected on paper](replication-limits.md#a-row-that-changes-without-a-record). |
| 1 | [`earlier_export_publishes_text_before_redaction`](bugs/earlier_export_publishes_text_before_redaction.md) | Two histories give the same file. |
| 1 | [`two_old_disks_and_restarted_routers`](bugs/k6_two_old_disks.md) | The state equals that after a power loss. |
| 1 | [`mistake_repaired_before_0_2_0_wins_again`](bugs/mistake_repaired_before_0_2_0_wins_again.md) | The mistaken version is stored nowhere, except in a few registers of 6ac343d. |
| 1 | [`restored_disks_revive_token`](bugs/restored_disks_revive_token.md) | The state equals that after a power loss. |
| 1 | [`second_history_stays_undetected`](bugs/second_history_stays_undetected.md) | No message passes between the histories. |
| 2 | [`revocation_waits_in_pool_behind_searches`](bugs/revocation_waits_in_pool_behind_searches.md) | The router has not received the revocation. |
| 3 | [`large_table_damage_stops_partition`](bugs/large_table_damage_stops_partition.md) | Two of three disks are lost or absent. |
| 3 | [`node_with_lost_map_stops_routers`](bugs/node_with_lost_map_stops_routers.md) | Choosing a history loses acknowledged writes. |
| 3 | [`removed_token_holder_stops_control_group`](bugs/removed_token_holder_stops_control_group.md) | Nothing proves that its disk is current. |
| 3 | [`two_volumes_return_together`](bugs/two_volumes_return_together.md) | It is the loss of two disks. |
| 4 | [`descendants_of_0_1_0_token_survive_revocation`](bugs/descendants_of_0_1_0_token_survive_revocation.md) | 0.1.0 recorded no creator. |
| 4 | [`literal_tag_hides_text_under_strip_html`](bugs/literal_tag_hides_text_under_strip_html.md) | The bytes are valid HTML too. |
| 4 | [`recovery_command_lists_isolated_survivor`](bugs/recovery_command_lists_isolated_survivor.md) | No other process has its address. |
| 4 | [`running_gate_fails_after_ten_seconds`](bugs/running_gate_fails_after_ten_seconds.md) | A timeout would fail long gates. |
| 4 | [`wrong_clocks_remove_valid_token`](bugs/wrong_clocks_remove_valid_token.md) | The clock is the only input. |

## Not reached

No fix was tried for these. Many are what remains after a fix, and some have a design or an option that was rejected on paper.

| Rank | Bug |
| --- | --- |
| 1 | [Empty memberships after `recover`, if a survivor missed two restores](bugs/recover_opens_memberships_of_unlisted_restore.md) |
| 2 | [`earlier_repair_forgets_its_mistake_before_finalization`](bugs/earlier_repair_forgets_its_mistake_before_finalization.md) |
| 2 | [`large_put_delays_bulk_revocation`](bugs/large_put_delays_bulk_revocation.md) |
| 2 | [`overload_of_many_routers_fails_revocations`](bugs/overload_of_many_routers_fails_revocations.md) |
| 2 | [`title_correction_outranks_exact_title`](bugs/title_correction_outranks_exact_title.md) |
| 2 | [A stale answer that omitted a ticket for 10 s](bugs/stale_queries_index_same_tickets.md), not reproduced |
| 2 | [A bulk request that failed beside searches](overload-left-open.md), not reproduced |
| 3 | [`k21_memberships_never_split`](bugs/k21_memberships_never_split.md) |
| 3 | [`lost_revocations_stop_routers`](bugs/lost_revocations_stop_routers.md) |
| 3 | [`missed_split_waits_for_descendant`](bugs/missed_split_waits_for_descendant.md) |
| 3 | [`read_waits_for_election`](bugs/read_waits_for_election.md) |
| 3 | [`damaged_text_keeps_lagging_replica_indexing`](bugs/damaged_text_keeps_lagging_replica_indexing.md) |
| 3 | [`damaged_text_blocks_replacement_of_dead_node`](bugs/damaged_text_blocks_replacement_of_dead_node.md) |
| 3 | [Leaderless partitions on starved cores](independent-tests.md#known-issues-that-a-script-did-not-reproduce), not reproduced, and the slow `init` of 200 nodes |
| 3 | [HAProxy's 503 for administrative requests after two routers stop](bugs/haproxy_retries_between_stopped_routers.md) |
| 3 | [Handshakes that keep a TLS router with little CPU time overloaded](steal-time.md) |
| 4 | [`buffered_upload_times_out_while_it_progresses`](bugs/buffered_upload_times_out_while_it_progresses.md) |
| 4 | [`feed_page_waits_for_silent_partition`](bugs/feed_page_waits_for_silent_partition.md) |
| 4 | [`full_log_disk_loses_audit_entry_of_refusal`](bugs/full_log_disk_loses_audit_entry_of_refusal.md) |
| 4 | [`many_matching_identifiers_refuse_passages`](bugs/many_matching_identifiers_refuse_passages.md) |
| 4 | [`missing_newest_text_file_keeps_erased_text`](bugs/missing_newest_text_file_keeps_erased_text.md) |
| 4 | [`put_flood_refuses_revoking_put`](bugs/put_flood_refuses_revoking_put.md) |
| 4 | [`read_is_served_after_log_reader_exits`](bugs/read_is_served_after_log_reader_exits.md) |
| 4 | [`restart_clears_failed_verify`](bugs/restart_clears_failed_verify.md) |
| 4 | [`taken_ballast_delays_erasure`](bugs/taken_ballast_delays_erasure.md) |
| 4 | [The restore of one organization while the controller's mount hangs](bugs/failing_mount_of_controller_stops_schedule.md) |
| 4 | [Erased data on a standby that cannot load](bugs/stuck_standby_keeps_erased_data.md) |
| 4 | [Records that an import withholds after one without an `id`](lines-without-id.md#cost) |
| 4 | [A backup that overlaps the end of a restore after `recover`](bugs/backup_after_recover_omits_open_partitions.md) |
| 4 | [The previous release's results, or 503, until a router has the finalization's map](bugs/paused_router_searches_by_version_1_after_finalization.md) |
| 4 | [A manifest with a permanent read error fails every pruning](bugs/late_clock_prunes_backups_within_keep.md), which is deliberate |
| 4 | [A chosen restore ID that has the form of one from `recover`](bugs/restore_id_reads_as_recovery.md) |
| 4 | [A pruning of the last backup of an organization that is being restored](bugs/prune_after_recover_deletes_last_backup_of_org.md) |
