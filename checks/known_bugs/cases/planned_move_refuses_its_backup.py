"""The planned move of docs/standby.md must open the standby, and a refusal must name a step that does.

The operator takes 4 s between `backup create` and the promotion. The schedule keeps running, against the runbook,
so the standby passes that backup. With --control, the schedule is stopped first, and the first command must succeed.
"""
import re
import tempfile
import time

from local_cluster import log_event, run_case, start_cluster

CLUSTER_FLAGS = ("--nodes", "1", "--routers", "1", "--partitions", "1")


def run_scenario(is_control: bool, follows_advice: bool = True) -> tuple[object, object]:
    with tempfile.TemporaryDirectory() as directory, start_cluster(*CLUSTER_FLAGS) as primary, start_cluster(*CLUSTER_FLAGS) as standby:
        url = f"file://{directory}"
        assert primary.run_command("backup", "create", url)[0] == 0
        assert primary.run_command("backup", "schedule", url, "--every", "2s", "--keep", "24h")[0] == 0
        assert standby.run_command("restore", url, "--follow")[0] == 0
        primary.put_document("t-1", 1, "ticket")
        if is_control:
            assert primary.run_command("backup", "schedule", url, "--stop")[0] == 0
        exit_code, output = primary.run_command("backup", "create", url)
        assert exit_code == 0
        backup_number = output.splitlines()[-1].split()[0]
        if follows_advice and not is_control:
            primary.put_document("t-2", 1, "ticket")  # The command accepts later backups only without lines.
        time.sleep(4)
        exit_code, output = standby.run_command("restore", url, "--backup", backup_number, "--activate")
        log_event(f"restore --backup {backup_number} --activate:", exit_code, output)
        if follows_advice and not is_control and exit_code == 3 and (advice := re.search(r"name backup (\d+)", output)):
            assert primary.run_command("backup", "schedule", url, "--stop")[0] == 0
            time.sleep(2)
            # A further backup may have followed the first refusal.
            while advice:
                exit_code, output = standby.run_command("restore", url, "--backup", advice[1], "--activate")
                advice = re.search(r"name backup (\d+)", output)
        return (0, 200), (exit_code, standby.send_request("GET", "/v1/orgs/acme/documents/t-1")[0])


if __name__ == "__main__":
    run_case(run_scenario)
