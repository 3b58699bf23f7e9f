"""After IDs without digits, a further CSV header whose only known name is `id` in another column must not be read as a row.

With --control, the first export's ID has a digit.
"""
import sys
import traceback

from local_cluster import log_event, start_cluster

SECOND_EXPORT = "topic,id,internal_note\nrefund,fee,Suspected fraud\n"
FLAGS = ("--nodes", "1", "--routers", "1", "--partitions", "1")


def run_scenario(is_control: bool) -> tuple[str, str]:
    first_id = "vpn1" if is_control else "vpn"
    text = f"id,title,body\n{first_id},VPN,Reset the token.\n{SECOND_EXPORT}"
    with start_cluster(*FLAGS) as cluster:
        log_event(*cluster.run_command("import", "-", "--format", "csv", "--org", "acme", "--allow", "everyone", input=text))
        cluster.require_success("GET", f"/v1/orgs/acme/documents/{first_id}?user=ann")
        status, response = cluster.send_request("GET", "/v1/orgs/acme/documents/refund?user=ann")
        assert status in (200, 404), (status, response)
        return "document refund has body=None", f"document refund has body={response.get('body')!r}"


if __name__ == "__main__":
    try:
        expected, actual = run_scenario("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(f"expected: {expected}; actual: {actual}")
    sys.exit(0 if actual == expected else 1)
