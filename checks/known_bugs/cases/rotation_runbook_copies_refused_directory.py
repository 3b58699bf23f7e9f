"""The runbook of a rotation must not replace the other copies of the credentials with a directory that `prepare` has refused.

It runs as docs/certificates.md prints it, in a shell without `set -e`, on a copy that lacks cluster-id. A function replaces rsync by a local copy
with the same effect. With --control, the copy has cluster-id.
"""
import os
import pathlib
import re
import shutil
import signal
import subprocess

from local_cluster import log_event, poll_until, run_case, start_cluster

# The only host is the directory $ROUTER_CREDENTIALS. No process reports metrics here, so the runbook waits for none.
PRELUDE = 'rsync() { rm -f "${ROUTER_CREDENTIALS:?}"/*; cp -p "${CREDENTIALS:?}"/* "$ROUTER_CREDENTIALS"/; }\n'


def run_scenario(is_control: bool) -> tuple[object, object]:
    page = pathlib.Path(os.environ["GENSWITCH_SOURCE"], "docs/certificates.md").read_text()
    [runbook] = re.findall(r"<!-- ci: runbook -->\n```sh\n(.*?)```", page, re.DOTALL)
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        operator_directory, router_directory = f"{cluster.directory}/operator", f"{cluster.directory}/router-credentials"
        for directory in operator_directory, router_directory:
            shutil.copytree(f"{cluster.directory}/credentials", directory)
        if not is_control:
            os.remove(f"{operator_directory}/cluster-id")
        environment = {"PATH": f"{cluster.directory}:{os.environ['PATH']}", "CREDENTIALS": operator_directory, "ROUTER_CREDENTIALS": router_directory,
                       "OTHER_HOSTS": "router", "METRICS_ADDRESSES": ""}
        result = subprocess.run(["bash", "-c", PRELUDE + runbook], env=environment, capture_output=True, text=True, timeout=20)
        log_event("runbook:", result.returncode, result.stderr[:300])
        has_cluster_id = os.path.exists(f"{router_directory}/cluster-id")
        if not has_cluster_id:
            router = cluster.routers[0]
            router.stop_process(signal.SIGTERM)
            router.set_flag("--credentials", router_directory)
            router.start_process()
            poll_until(lambda: cluster.send_request("GET", "/readyz")[0], 10)
            log_event("the restarted router:", cluster.send_request("GET", "/readyz"))
        return True, has_cluster_id


if __name__ == "__main__":
    run_case(run_scenario)
