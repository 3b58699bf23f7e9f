"""An unquoted comma must not shift the cells of a CSV row, although the header ends with an unnamed column that the rows omit.

With --control, the header has no unnamed column.
"""
import sys
import traceback

from local_cluster import log_event, start_cluster

ROWS = "1,VPN,Reset the token.,open\n2,Refund,urgent,Please return the fee.,\n"
FLAGS = ("--nodes", "1", "--routers", "1", "--partitions", "1")


def run_scenario(is_control: bool) -> tuple[str, str]:
    header = "id,title,body,attributes.status\n" if is_control else "id,title,body,attributes.status,\n"
    with start_cluster(*FLAGS) as cluster:
        log_event(*cluster.run_command("import", "-", "--format", "csv", "--org", "acme", "--allow", "everyone", input=header + ROWS))
        cluster.require_success("GET", "/v1/orgs/acme/documents/1")
        status, response = cluster.send_request("GET", "/v1/orgs/acme/documents/2")
        log_event(status, response)
        assert status in (200, 404), status
        return "is_shifted=False", f"is_shifted={response.get('body') == 'urgent'}"


if __name__ == "__main__":
    try:
        expected, actual = run_scenario("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(f"expected: {expected}; actual: {actual}")
    sys.exit(0 if actual == expected else 1)
