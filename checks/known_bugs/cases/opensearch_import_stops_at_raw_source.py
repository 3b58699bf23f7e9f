"""One document that OpenSearch has accepted must not keep an import from reading the other documents of its index.

The import may refuse that document. --control indexes it as plain JSON.
"""
import contextlib
import http.client

from local_cluster import run_case, start_cluster
from opensearch_support import start_opensearch

PLAIN_SOURCE = b'{"body": "A ticket"}'
SOURCE_BY_INDEX = {"byte-order-mark": b"\xef\xbb\xbf" + PLAIN_SOURCE, "trailing-comment": PLAIN_SOURCE + b" // migrated"}


def run_scenario(is_control: bool) -> tuple[list[str], list[str]]:
    stopped_indexes = []
    with start_opensearch() as opensearch, start_cluster("--nodes", "1", "--routers", "1", "--partitions", "1") as cluster:
        for name, source in SOURCE_BY_INDEX.items():
            with contextlib.closing(http.client.HTTPConnection("127.0.0.1", opensearch.port, timeout=60)) as connection:
                connection.request("PUT", f"/{name}/_doc/t1", PLAIN_SOURCE if is_control else source, {"Content-Type": "application/json"})
                assert connection.getresponse().status == 201
            opensearch.index_documents(name, {"t2": {"body": "Another ticket"}})
            exit_code, output = cluster.run_command("import", "--from-opensearch", opensearch.url, "--index", name, "--org", name, "--allow", "everyone")
            print(name, "exit code:", exit_code, output.splitlines()[-1])
            if cluster.send_request("GET", f"/v1/orgs/{name}/documents/t2")[0] != 200:
                stopped_indexes.append(name)
    return [], stopped_indexes


if __name__ == "__main__":
    run_case(run_scenario)
