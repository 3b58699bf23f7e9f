"""An export must finish under light writes when one node of three has network latency.

A proxy delays each direction of every connection to that node by DELAY_SECONDS. --control omits the delay.
"""
import contextlib
import itertools
import queue
import signal
import socket
import sys
import threading
import time
import traceback

from local_cluster import log_event, poll_until, start_cluster

DELAY_SECONDS = 0.4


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


def write_registers(cluster, index, stop_event, latencies):
    time.sleep(index * 0.037)
    for version in itertools.count(1):
        if stop_event.wait(0.1):
            return
        start_time = time.monotonic()
        if index % 2:
            status = cluster.send_request("PUT", f"/v1/orgs/acme/groups/agents/members/user:u{index}?version={version}")[0]
        else:
            status = cluster.send_request("PUT", f"/v1/orgs/acme/documents/t-{index}", {"version": version, "body": "ticket"})[0]
        if status == 200:
            latencies.append(time.monotonic() - start_time)


def run_scenario(is_control):
    with start_cluster("--partitions", "3", "--split-org", "acme=3", "--routers", "1") as cluster:
        proxy, stop_event, latencies = DelayingProxy(), threading.Event(), []
        proxy.restart_node(cluster.nodes[0])
        assert cluster.wait_until_healthy()
        address = cluster.nodes[0].get_flag("--advertise")
        assert poll_until(lambda: any(entry.get("leader") == address for entry in cluster.require_success("GET", "/v1/cluster")["partitions"]), 30)
        for index in range(12):
            start_thread(write_registers, cluster, index, stop_event, latencies)
        # A sudden delay would cause an election.
        for step in range(1, 21):
            proxy.delay_seconds = 0 if is_control else DELAY_SECONDS * step / 20
            time.sleep(0.3)
        time.sleep(3)
        log_event("export starts")
        exit_code, output = cluster.run_command("export", "backup.ndjson", "--timeout", "80s")
        stop_event.set()
        log_event(f"{len(latencies)} writes, median {sorted(latencies)[len(latencies) // 2]:.2f} s, maximum {max(latencies):.2f} s;", " ".join(output.split())[-250:])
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
