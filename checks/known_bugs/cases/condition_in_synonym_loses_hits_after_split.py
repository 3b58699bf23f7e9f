"""A condition between the words of a synonym must keep its hits, whichever partition has the documents with that attribute.

--control does not split the organization.
"""
from local_cluster import run_case, start_cluster

ATTRIBUTE_COUNT = 8


def run_scenario(is_control: bool) -> tuple[list[list[str]], list[list[str]]]:
    with start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        # Each attribute is in one document, so the home partition lacks most of them.
        documents = [{"id": f"t{number}", "body": "sso", "attributes": {f"status{number}": "open"}} for number in range(ATTRIBUTE_COUNT)]
        cluster.write_bulk([{"op": "put", "org": "acme", "version": 1, "acl": {"version": 1, "allow": ["everyone"]}} | document
                            for document in [*documents, {"id": "neighbor", "body": "jingle sing"}]])
        cluster.require_success("PUT", "/v1/orgs/acme/synonyms", {"version": 1, "sets": [["sso", "single sign on"]]})
        if not is_control:
            cluster.require_success("POST", "/v1/orgs/acme/split", {"partitions": 4})
        expected, actual = [], []
        for typos in ("off", "auto"):
            for number in range(ATTRIBUTE_COUNT):
                request = {"query": f"single status{number}:open sign on", "user": "ann", "typos": typos}
                expected.append([f"t{number}"])
                actual.append([hit["id"] for hit in cluster.require_success("POST", "/v1/orgs/acme/search", request)["hits"]])
        return expected, actual


if __name__ == "__main__":
    run_case(run_scenario)
