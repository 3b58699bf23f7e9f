"""A cutover that a rollback has canceled must stay canceled if the previous release becomes the controller before the finalization.

`rebuild --cutover` is paused with SIGSTOP after it has printed g2. The upgraded node refuses the rollback, and reports the cancellation.
The node then goes back to the previous release. With --control, it restarts with the new release.
"""
import os
import signal
import subprocess
import time

from local_cluster import log_event, run_case, start_cluster
from upgrade_support import upgrade_cluster


def run_scenario(is_control: bool, requires_promise: bool = True) -> tuple[str, str]:
    previous_binary = os.environ["GENSWITCH_5489277E_BINARY"]
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1", binary=previous_binary) as cluster:
        cluster.put_document("t-1", 1, "ticket")
        upgrade_cluster(cluster)
        cluster.write_bulk([{"op": "put", "org": "acme", "id": f"log-{index}", "version": 1, "body": " ".join(f"w{index}x{word}" for word in range(2000))}
                            for index in range(500)])
        rebuild = subprocess.Popen([f"{cluster.directory}/genswitch", "rebuild", "--scheme", "english", "--name", "g2", "--cutover"], text=True,
                                   env=os.environ | {"GENSWITCH_DATA_DIR": cluster.directory}, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        try:
            assert "g2" in rebuild.stdout.readline()
            rebuild.send_signal(signal.SIGSTOP)
            time.sleep(7)
            assert cluster.require_success("GET", "/v1/route")["active"] == "g1"
            exit_code, output = cluster.run_command("rollback", "--from", "g2")
            log_event(f"rollback: {exit_code=}", output)
            assert exit_code == 3
            if requires_promise and "canceled" not in output:
                return "no promise", "no promise"
            node = cluster.nodes[0]
            node.stop_process(signal.SIGTERM)
            if not is_control:
                node.argv[0] = previous_binary
            node.start_process()
            assert cluster.wait_until_healthy()
            rebuild.send_signal(signal.SIGCONT)
            log_event("rebuild:", rebuild.communicate(timeout=90)[0].strip().splitlines()[-1], f"exit_code={rebuild.returncode}")
        finally:
            rebuild.kill()
            rebuild.wait()
        return "g1", cluster.require_success("GET", "/v1/route")["active"]


if __name__ == "__main__":
    run_case(run_scenario)
