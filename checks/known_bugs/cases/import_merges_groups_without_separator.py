"""A CSV `deny` cell of two groups without a separator must not be read as one group, which denies the members of neither.

--control separates them.
"""
import sys
import traceback

from local_cluster import log_event, start_cluster

FLAGS = ("--nodes", "1", "--routers", "1", "--partitions", "1")


def run_scenario(is_control: bool) -> tuple[str, str]:
    denied = (";" if is_control else "").join(["group:interns", "group:vendors"])
    text = f"id,body,allow,deny\n1,ticket,everyone,\n2,ticket,everyone,{denied}\n"
    with start_cluster(*FLAGS) as cluster:
        cluster.write_bulk([{"op": "add_member", "org": "acme", "group": "interns", "principal": "user:ann", "version": 1}])
        log_event(*cluster.run_command("import", "-", "--format", "csv", "--org", "acme", input=text))
        cluster.require_success("GET", "/v1/orgs/acme/documents/1?user=ann")
        status = cluster.send_request("GET", "/v1/orgs/acme/documents/2?user=ann")[0]
        assert status in (200, 404), status
        return "ann gets 404", f"ann gets {status}"


if __name__ == "__main__":
    try:
        expected, actual = run_scenario("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(f"expected: {expected}; actual: {actual}")
    sys.exit(0 if actual == expected else 1)
