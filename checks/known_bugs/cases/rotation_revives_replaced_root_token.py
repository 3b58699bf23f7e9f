"""A root token that was replaced only on a router's machine must stay invalid after the runbook of docs/certificates.md.

The token is replaced on the router's machine, and the runbook runs on the node's. A function replaces rsync by a local copy with the
same effect. --control omits the runbook.
"""
import os
import pathlib
import re
import shutil
import signal
import subprocess

from local_cluster import poll_until, run_case, start_cluster

PRELUDE = r"""rsync() {
  local excluded=$(sed -n 's/.*--exclude[ =]\([^ ]*\).*/\1/p' <<<"$*")
  find "${ROUTER_CREDENTIALS:?}" -type f ! -name "$excluded" -delete
  find "${CREDENTIALS:?}" -type f ! -name "$excluded" -exec cp -p {} "$ROUTER_CREDENTIALS" \;
}
"""
NEW_TOKEN = "R3PLAC3DR00TT0K3NR3PLAC3DX"


def run_scenario(is_control: bool) -> tuple[object, object]:
    page = pathlib.Path(os.environ["GENSWITCH_SOURCE"], "docs/certificates.md").read_text()
    [runbook] = re.findall(r"<!-- ci: runbook -->\n```sh\n(.*?)```", page, re.DOTALL)
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        def get_statuses_after_restart() -> dict[str, int]:
            router.stop_process(signal.SIGTERM)
            router.start_process()
            assert poll_until(lambda: cluster.send_request("GET", "/readyz")[0] == 200, 20)
            return {name: cluster.send_request("GET", "/v1/tokens", token=token)[0] for name, token in (("old", cluster.token), ("new", NEW_TOKEN))}

        router, router_directory = cluster.routers[0], f"{cluster.directory}/router-credentials"
        shutil.copytree(f"{cluster.directory}/credentials", router_directory)
        router.set_flag("--credentials", router_directory)
        pathlib.Path(router_directory, "admin-token").write_text(NEW_TOKEN + "\n")
        expected = {"old": 401, "new": 200}
        assert get_statuses_after_restart() == expected
        if not is_control:
            environment = {"PATH": f"{cluster.directory}:{os.environ['PATH']}", "CREDENTIALS": f"{cluster.directory}/credentials",
                           "ROUTER_CREDENTIALS": router_directory, "OTHER_HOSTS": "router", "METRICS_ADDRESSES": ""}
            result = subprocess.run(["bash", "-c", PRELUDE + runbook], env=environment, capture_output=True, text=True, timeout=30)
            assert result.returncode == 0, result.stderr
            assert pathlib.Path(router_directory, "signing-key.pem").exists(), "the runbook has not copied the rotation"
        return expected, get_statuses_after_restart()


if __name__ == "__main__":
    run_case(run_scenario)
