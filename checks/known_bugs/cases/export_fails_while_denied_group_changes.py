"""An export must finish while a split organization's documents and the members of a group that they allow and deny keep changing.

A proxy delays each direction of every connection to a node by DELAY_SECONDS. With --control, the documents only deny the group.
"""
import collections
import contextlib
import itertools
import queue
import signal
import socket
import sys
import threading
import time
import traceback

from local_cluster import log_event, start_cluster

DELAY_SECONDS = 0.05
MEMBERSHIP_COUNT, DOCUMENT_COUNT, WRITE_INTERVAL_SECONDS = 150, 30, 0.5


def start_thread(target, *arguments):
    threading.Thread(target=target, args=arguments, daemon=True).start()


class DelayingProxy:
    delay_seconds = 0

    def receive_chunks(self, source, chunks):
        with contextlib.suppress(OSError):
            while chunk := source.recv(65536):
                chunks.put((time.monotonic() + self.delay_seconds, chunk))
        chunks.put(None)

    def send_chunks(self, destination, chunks):
        with contextlib.suppress(OSError):
            for deadline, chunk in iter(chunks.get, None):
                time.sleep(max(0, deadline - time.monotonic()))
                destination.sendall(chunk)
            destination.shutdown(socket.SHUT_RDWR)

    def accept_connections(self, listener, port):
        while True:
            client = listener.accept()[0]
            try:
                server = socket.create_connection(("127.0.0.1", port))
            except OSError:
                client.close()
                continue
            for source, destination in (client, server), (server, client):
                destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                chunks = queue.SimpleQueue()
                start_thread(self.receive_chunks, source, chunks)
                start_thread(self.send_chunks, destination, chunks)

    def restart_node(self, node):
        address = node.get_flag("--listen")
        node.stop_process(signal.SIGTERM)
        with socket.create_server(("127.0.0.1", 0)) as reservation:
            port = reservation.getsockname()[1]
        start_thread(self.accept_connections, socket.create_server(("127.0.0.1", int(address.split(":")[1]))), port)
        node.set_flag("--listen", f"127.0.0.1:{port}")
        node.argv += ["--advertise", address]
        node.start_process()


def write_register(cluster, index, acl, stop_event, counts):
    delay_seconds = index * 0.017 % WRITE_INTERVAL_SECONDS
    for version in itertools.count(1):
        if stop_event.wait(delay_seconds):
            return
        start_time = time.monotonic()
        if index < MEMBERSHIP_COUNT:
            status = cluster.send_request("PUT", f"/v1/orgs/acme/groups/agents/members/user:u{index}?version={version}")[0]
        else:
            status = cluster.send_request("PUT", f"/v1/orgs/acme/documents/t-{index}", {"version": version, "body": "ticket", "acl": acl})[0]
        counts[f"write {status}"] += 1
        delay_seconds = max(0, start_time + WRITE_INTERVAL_SECONDS - time.monotonic())


def run_scenario(is_control):
    with start_cluster("--partitions", "3", "--split-org", "acme=3", "--routers", "1") as cluster:
        proxy, stop_event, counts = DelayingProxy(), threading.Event(), collections.Counter()
        for node in cluster.nodes:
            proxy.restart_node(node)
            assert cluster.wait_until_healthy()
        proxy.delay_seconds = DELAY_SECONDS
        acl = {"version": 1, "allow": [] if is_control else ["group:agents"], "deny": ["group:agents"]}
        for index in range(MEMBERSHIP_COUNT + DOCUMENT_COUNT):
            start_thread(write_register, cluster, index, acl, stop_event, counts)
        time.sleep(3)
        exit_code, output = cluster.run_command("export", "backup.ndjson", "--timeout", "30s")
        stop_event.set()
        log_event(dict(counts), " ".join(output.split())[-250:])
        assert counts["write 200"]
        return "export exits with 0", f"export exits with {exit_code}"


if __name__ == "__main__":
    try:
        expected, actual = run_scenario("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        print("setup failed")
        sys.exit(2)
    print(f"expected: {expected}; actual: {actual}")
    sys.exit(0 if actual == expected else 1)
