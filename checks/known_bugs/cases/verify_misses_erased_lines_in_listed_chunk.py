"""`backup verify` must report the lines of an erased organization that a late write has brought back.

A gateway answers the first PUT of a chunk with 504, and delivers it only after the erasure. The node's retry has the same key and succeeds,
so the manifest lists that chunk. The late write is unconditional, like that of an earlier release. With --control, the gateway discards the first PUT.
"""
import contextlib
import threading

from local_cluster import log_event, run_case
from s3_service_support import BUCKET_URL, Handler, start_s3_cluster, start_service

REPOSITORY = f"{BUCKET_URL}/search"
# zstd stores a text without repetitions verbatim in a chunk of this size.
SECRET = "Zq8Lm3Xv7Kp1Wd5Rb9Tn2Hc6Yf4Gs0J"


def run_scenario(is_control: bool) -> tuple[object, object]:
    held_keys: list[str] = []
    is_released, is_delivered = threading.Event(), threading.Event()

    def hold_first_chunk(handler: Handler) -> bool:
        if held_keys or not handler.is_write_of_lines():
            return False
        held_keys.append(handler.key)
        handler.send_content(504, b"", {"Connection": "close"})
        is_released.wait()
        del handler.headers["If-Match"]
        # The client has its response already.
        handler.send_content = lambda *arguments: is_delivered.set()
        if is_control:
            is_delivered.set()
        return is_control

    with start_service() as service, start_s3_cluster(service) as cluster, contextlib.ExitStack() as cleanup:
        cleanup.callback(is_released.set)

        def list_keys_with_secret() -> list[str]:
            return [key for key, content in list(service.objects.items()) if SECRET.encode() in content]

        cluster.put_document("t-1", 1, SECRET)
        service.intercept_request = hold_first_chunk
        assert cluster.run_command("backup", "create", REPOSITORY)[0] == 0 and list_keys_with_secret() == held_keys
        cluster.require_success("DELETE", "/v1/orgs/acme")
        assert cluster.run_command("backup", "create", REPOSITORY)[0] == 0 and not list_keys_with_secret()
        is_released.set()
        assert is_delivered.wait(10)
        assert cluster.run_command("backup", "create", REPOSITORY)[0] == 0
        exit_code, output = cluster.run_command("backup", "verify", REPOSITORY)
        log_event("backup verify:", exit_code, output)
        log_event("objects with the erased text:", list_keys_with_secret())
        return [], list_keys_with_secret() if exit_code == 0 else []


if __name__ == "__main__":
    run_case(run_scenario)
