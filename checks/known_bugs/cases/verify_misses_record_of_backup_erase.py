"""`backup verify` must report the loss of the record with which `backup erase` covers a former primary's later backups.

With --control, the record stays.
"""
import pathlib
import tempfile

from local_cluster import log_event, run_case, start_cluster


def run_scenario(is_control: bool) -> tuple[object, object]:
    flags = ("--nodes", "1", "--routers", "1", "--partitions", "1")
    with tempfile.TemporaryDirectory() as directory, start_cluster(*flags) as primary, start_cluster(*flags) as successor:
        url = f"file://{directory}/repository"
        primary.put_document("t-1", 1, "ticket")
        assert primary.run_command("backup", "create", url)[0] == 0
        successor.require_success("DELETE", "/v1/orgs/acme")
        assert successor.run_command("backup", "erase", url, "--org", "acme")[0] == 0
        permanent_record, _ = sorted(pathlib.Path(directory, "repository/erasures").iterdir())
        if not is_control:
            permanent_record.unlink()
        exit_code, output = successor.run_command("backup", "verify", url)
        log_event("backup verify:", exit_code, output)
        assert successor.run_command("backup", "erase", url, "--org", "acme")[0] == 0
        return [0 if is_control else 1, 0], [exit_code, successor.run_command("backup", "verify", url)[0]]


if __name__ == "__main__":
    run_case(run_scenario)
