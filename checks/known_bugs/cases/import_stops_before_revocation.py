"""An import must send the revocation at the end of a file whose 100 MiB of puts all get 429.

A mock router refuses every put, until the import gives up after a minute. With --control, the file has 10 MiB of puts.
"""
import http.server
import json
import os
import subprocess
import tempfile
import threading

from local_cluster import run_case


def run_scenario(is_control: bool) -> tuple[str, str]:
    revocation_received = threading.Event()

    class OverloadedRouter(http.server.BaseHTTPRequestHandler):
        def answer_request(self) -> None:
            operations = [json.loads(line)["op"] for line in self.rfile.read(int(self.headers.get("Content-Length", 0))).splitlines()]
            if "set_acl" in operations:
                revocation_received.set()
            items = [{"status": 429, "code": "overloaded"} if operation == "put" else {"status": 200, "result": "applied"} for operation in operations]
            self.send_response_only(200)
            self.end_headers()
            self.wfile.write(json.dumps({"items": items} if self.command == "POST" else {"cluster_id": "1", "history_id": "1"}).encode())

        do_GET = do_POST = answer_request

    lines = [{"op": "put", "id": f"t-{index}", "version": 1, "body": "a" * 2**20} for index in range(10 if is_control else 100)]
    lines.append({"op": "set_acl", "id": "secret", "version": 2, "allow": []})
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), OverloadedRouter) as router, tempfile.TemporaryDirectory() as directory:
        threading.Thread(target=router.serve_forever, daemon=True).start()
        result = subprocess.run([os.environ["GENSWITCH_BINARY"], "import", "-", "--org", "acme", "--url", f"http://127.0.0.1:{router.server_port}", "--token", "token"],
                                input="\n".join(map(json.dumps, lines)), cwd=directory, capture_output=True, text=True)
    assert result.returncode == 4 and "overloaded" in result.stderr, result.stderr
    return "revocation_received=True", f"revocation_received={revocation_received.is_set()}"


if __name__ == "__main__":
    run_case(run_scenario)
