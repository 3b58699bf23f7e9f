"""Before `upgrade finalize`, a text is damaged on both running replicas. The third node, which needs a snapshot, must catch up with the log.

--control finalizes the upgrade first.
"""
import os

from damaged_text_keeps_lagging_replica_indexing import HEALTHY_STATES, damage_text_behind_stopped_node, list_states
from local_cluster import log_event, poll_until, run_case, start_cluster
from upgrade_support import upgrade_cluster


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--routers", "1", "--partitions", "1", binary=os.environ["GENSWITCH_5489277E_BINARY"]) as cluster:
        upgrade_cluster(cluster)
        if is_control:
            assert cluster.run_command("upgrade", "finalize")[0] == 0
        damage_text_behind_stopped_node(cluster, 2)
        cluster.nodes[2].start_process()
        assert poll_until(lambda: "unreachable" not in list_states(cluster), 30)
        has_caught_up = poll_until(lambda: set(list_states(cluster)) <= {*HEALTHY_STATES, "indexing"}, 8)
        log_event(list_states(cluster))
        return {"has_caught_up": True}, {"has_caught_up": has_caught_up}


if __name__ == "__main__":
    run_case(run_scenario)
