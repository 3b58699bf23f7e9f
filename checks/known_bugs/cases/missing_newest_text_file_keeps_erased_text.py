"""A node starts without its newest text file. The text of an organization that is written and erased afterward must leave its files within a minute.

With --control, the node starts without its oldest text file instead.
"""
import pathlib
import secrets
import signal
import time

from local_cluster import log_event, poll_until, run_case, start_cluster

ERASURE_TIMEOUT_SECONDS = 65


def run_scenario(is_control: bool) -> tuple[object, object]:
    with start_cluster("--routers", "1", "--partitions", "1") as cluster:
        def write_documents(prefix: str) -> None:
            cluster.write_bulk([{"op": "put", "org": "shop", "id": f"{prefix}-{number}", "version": 1, "body": secrets.token_hex(30)} for number in range(60)])

        node, word = cluster.nodes[0], secrets.token_hex(12)
        text_directory = pathlib.Path(node.get_flag("--data-dir"), "state/replicas/store/texts")
        for prefix in "first", "second":
            write_documents(prefix)
            time.sleep(1)
            node.stop_process(signal.SIGTERM)
            if prefix == "second":
                paths = sorted(text_directory.glob("*.text"))
                assert len(paths) == 2, paths
                paths[0 if is_control else -1].unlink()
            node.start_process()
            assert cluster.wait_until_healthy()
        cluster.put_document("secret", 1, f"ticket {word}", org="leaving")
        write_documents("third")

        def list_files_with_word() -> list[str]:
            names = []
            for path in text_directory.glob("*.text"):
                try:
                    names += [path.name] * (word.encode() in path.read_bytes())
                except FileNotFoundError:  # The collector has deleted it.
                    pass
            return names

        assert poll_until(list_files_with_word, 5)
        cluster.require_success("DELETE", "/v1/orgs/leaving")
        poll_until(lambda: not list_files_with_word(), ERASURE_TIMEOUT_SECONDS)
        log_event([line.strip() for line in open(node.log_path) if "removed deleted data" in line], "cluster --check:", cluster.run_command("cluster", "--check")[0])
        return [], list_files_with_word()


if __name__ == "__main__":
    run_case(run_scenario)
