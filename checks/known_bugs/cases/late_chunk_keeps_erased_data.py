"""After the next backup, the storage must lack an erased organization's chunk whose write has reached it after the erasure, without `backup erase`.

With --control, the storage discards the late write.
"""
from local_cluster import log_event, run_case
from verify_misses_late_chunk_of_erased_org import REPOSITORY, SECRET, start_cluster_with_late_chunk


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster_with_late_chunk(is_control, is_unconditional=False) as (cluster, service):
        cluster.put_document("t-1", 1, "ticket", org="shop")
        assert cluster.run_command("backup", "create", REPOSITORY)[0] == 0
        exit_code, output = cluster.run_command("backup", "verify", REPOSITORY)
        log_event("backup verify:", exit_code, output)
        return (0, []), (exit_code, [key for key, content in list(service.objects.items()) if SECRET.encode() in content])


if __name__ == "__main__":
    run_case(run_scenario)
