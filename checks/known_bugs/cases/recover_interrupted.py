"""After an interrupted `recover`, no router may accept a token whose revocation has exited with 0, and `genswitch cluster` must print the command.

The survivor lacks cluster maps that the routers have. The repeated command must restore the service and revocations. With --control, the first one runs to its end.
"""
import signal
import subprocess
import time

from local_cluster import Cluster, Process, log_event, poll_until, run_case, start_cluster

OBSERVATION_SECONDS = 3


def interrupt_recovery(cluster: Cluster, survivor: Process, lost_nodes: list[Process]) -> None:
    """End `recover` after it has forced a membership. It commits the map only in a later round, after the election."""
    arguments = ["recover", "--join", survivor.get_flag("--listen"), "--accept-data-loss", "--credentials", f"{cluster.directory}/credentials",
                 "--lost", ",".join(node.get_flag("--listen") for node in lost_nodes)]
    with open(survivor.log_path) as log_file, subprocess.Popen([f"{cluster.directory}/genswitch", *arguments], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as command:
        log_text = ""
        while "operator recovery" not in log_text and command.poll() is None:
            time.sleep(0.002)
            log_text += log_file.read()
        command.send_signal(signal.SIGINT)
    log_event("exit code of the interrupted command:", command.returncode)
    assert "operator recovery" in log_text and command.returncode != 0, "SIGINT has missed the recovery"


def list_statuses(cluster: Cluster, token: str) -> list[int]:
    return [cluster.summarize_search(token=token, router_index=index)[0] for index in range(len(cluster.routers))]


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--partitions", "2") as cluster:
        cluster.put_document("t-1", 1, "ticket")
        revoked_token, valid_token = (cluster.require_success("POST", "/v1/tokens", {"role": "search"}) for _ in range(2))
        survivor, *lost_nodes = cluster.nodes
        assert cluster.wait_until_healthy()
        time.sleep(1)
        survivor.stop_process()
        cluster.build_generation("g2")
        cluster.require_success("POST", "/v1/generations/g2/cutover")
        assert poll_until(lambda: all(cluster.summarize_search(token=revoked_token["token"], router_index=index)[:2] == (200, "g2") for index in range(2)), 30)
        for node in lost_nodes:
            node.stop_process()
        survivor.start_process()
        time.sleep(2)
        if is_control:
            assert cluster.recover_without(*lost_nodes)[0] == 0
        else:
            interrupt_recovery(cluster, survivor, lost_nodes)
        # The forced groups elect their leaders without the command.
        assert poll_until(lambda: "leaderless" not in cluster.run_command("cluster")[1], 30)
        exit_code, output = cluster.run_command("token", "revoke", revoked_token["id"], "--timeout", "5s")
        log_event("token revoke:", exit_code, output)
        actual = {"accepts_revoked_token": exit_code == 0 and poll_until(lambda: 200 in list_statuses(cluster, revoked_token["token"]), OBSERVATION_SECONDS),
                  "prints_command": poll_until(lambda: "genswitch recover" in cluster.run_command("cluster")[1], 0 if is_control else 10)}
        assert poll_until(lambda: cluster.recover_without(*lost_nodes)[0] == 0, 60)
        assert poll_until(lambda: list_statuses(cluster, valid_token["token"]) == [200, 200], 30)
        if exit_code != 0:
            assert poll_until(lambda: cluster.run_command("token", "revoke", revoked_token["id"])[0] == 0, 30)
        actual["accepts_revoked_token"] |= 200 in list_statuses(cluster, revoked_token["token"])
        assert actual["accepts_revoked_token"] or poll_until(lambda: list_statuses(cluster, revoked_token["token"]) == [401, 401], 30)
        return {"accepts_revoked_token": False, "prints_command": not is_control}, actual


if __name__ == "__main__":
    run_case(run_scenario)
