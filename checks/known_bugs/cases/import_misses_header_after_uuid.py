"""A further CSV header with unknown names must end the import also if the earlier IDs are UUIDs.

Every earlier row has digits in its ID and a sentence as its body. With --control, each UUID ends with a digit.
"""
import sys
import traceback
import uuid

from local_cluster import log_event, start_cluster

SECOND_EXPORT = "CaseNumber,Subject,InternalComments\n2001,Refund,Suspected fraud\n"


def run_scenario(is_control: bool) -> tuple[str, str]:
    document_ids = [str(uuid.uuid5(uuid.NAMESPACE_OID, str(index))) for index in range(1000)]
    if is_control:
        document_ids = [document_id[:-1] + "0" for document_id in document_ids]
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        text = "id,title,body\n" + "".join(f"{document_id},VPN,Reset the token.\n" for document_id in document_ids) + SECOND_EXPORT
        log_event(*cluster.run_command("import", "-", "--format", "csv", "--org", "acme", "--allow", "everyone", input=text))
        cluster.require_success("GET", f"/v1/orgs/acme/documents/{document_ids[0]}?user=ann")
        status, response = cluster.send_request("GET", "/v1/orgs/acme/documents/2001?user=ann")
        assert status in (200, 404), (status, response)
        return "document 2001 has body=None", f"document 2001 has body={response.get('body')!r}"


if __name__ == "__main__":
    try:
        expected, actual = run_scenario("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(f"expected: {expected}; actual: {actual}")
    sys.exit(0 if actual == expected else 1)
