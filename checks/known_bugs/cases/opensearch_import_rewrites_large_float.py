"""An import must read a number of 10 million or more that has a fraction as it reads a smaller one.

OpenSearch encodes 12345678.0 again as 1.2345678E7. The import refuses that as an ID, and puts that notation into a body.
--control uses numbers below 10 million.
"""
from local_cluster import run_case, start_cluster
from opensearch_support import start_opensearch


def run_scenario(is_control: bool) -> tuple[list[str], list[str]]:
    number = 1234567 if is_control else 12345678
    with start_opensearch() as source, start_cluster("--nodes", "1", "--routers", "1") as cluster:
        source.index_documents("tickets", {"a": {"number": 17, "order": float(number)}, "b": {"number": float(number), "order": 1}})
        exit_code, output = cluster.run_command("import", "--from-opensearch", source.url, "--index", "tickets", "--org", "acme", "--allow", "everyone",
                                                "--field", "number=id", "--field", "order=body", timeout=90)
        print(f"exit_code={exit_code}\n{output}")
        documents = [cluster.send_request("GET", f"/v1/orgs/acme/documents/{document_id}")[1] for document_id in (17, number)]
        return [f"{number}.0", "1"], [document.get("body", "absent") for document in documents]


if __name__ == "__main__":
    run_case(run_scenario)
