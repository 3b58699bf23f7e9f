"""An HTTP client that retries no failure, and the record of its requests."""

import http.client
import json
import select
import threading
import time
import urllib.parse
from dataclasses import dataclass, field, replace
from typing import Any

Json = dict[str, Any]
NO_RESPONSE = 0
SOCKET_TIMEOUT_SECONDS = 45


@dataclass
class Response:
    """status is NO_RESPONSE after a connection error. start and end are monotonic seconds."""

    status: int
    body: Any
    start: float
    end: float
    headers: dict[str, str] = field(default_factory=dict)


def quote_identifier(identifier: str) -> str:
    return urllib.parse.quote(identifier, safe="")


def get_document_path(org: str, document_id: str) -> str:
    return f"/v1/orgs/{quote_identifier(org)}/documents/{quote_identifier(document_id)}"


def is_readable(descriptor: int, timeout_seconds: float = 0) -> bool:
    poller = select.poll()
    poller.register(descriptor, select.POLLIN)
    return bool(poller.poll(timeout_seconds * 1000))


class Client:
    """Sends requests to one router, on one connection for each thread."""

    def __init__(self, url: str, token: str | None) -> None:
        self.url = url
        self.headers = {"Authorization": f"Bearer {token}"} if token else {}
        self.thread_state = threading.local()

    def send_request(self, method: str, path: str, body: Any = None) -> Response:
        """Repeats a control change with the sequence that its 428 has. The response starts with the first attempt."""
        response = self.send_attempt(method, path, body, {})
        if response.status != 428:
            return response
        return replace(self.send_attempt(method, path, body, {"Genswitch-Sequence": response.headers["genswitch-sequence"]}), start=response.start)

    def send_attempt(self, method: str, path: str, body: Any, extra_headers: dict[str, str]) -> Response:
        """Sends body verbatim if it is bytes, and otherwise as JSON."""
        if body is not None and not isinstance(body, bytes):
            body = json.dumps(body, ensure_ascii=False).encode()
        connection = getattr(self.thread_state, "connection", None) or http.client.HTTPConnection(
            urllib.parse.urlsplit(self.url).netloc, timeout=SOCKET_TIMEOUT_SECONDS)
        self.thread_state.connection = None
        if connection.sock and is_readable(connection.sock.fileno()):
            connection.close()  # The router closed the idle connection. The request opens another.
        start = time.monotonic()
        try:
            try:
                connection.request(method, path, body, self.headers | extra_headers)
            except (BrokenPipeError, ConnectionResetError):
                pass  # A router may respond before it has read the whole body.
            reply = connection.getresponse()
            payload = reply.read()
        except (OSError, http.client.HTTPException, AttributeError) as error:
            connection.close()
            return Response(NO_RESPONSE, {"detail": repr(error)}, start, time.monotonic())
        end = time.monotonic()
        self.thread_state.connection = connection
        headers = {name.lower(): value for name, value in reply.getheaders()}
        is_json = "json" in headers.get("content-type", "") and payload
        parsed = json.loads(payload) if is_json else {"text": payload.decode(errors="replace")}
        return Response(reply.status, parsed, start, end, headers)

    def send_write(self, line: Json) -> Response:
        """Sends the single request that is equivalent to the bulk line."""
        operation, version = line["op"], line["version"]
        if operation in ("add_member", "remove_member"):
            org, group, principal = (quote_identifier(line[name]) for name in ("org", "group", "principal"))
            return self.send_request("PUT" if operation == "add_member" else "DELETE",
                                     f"/v1/orgs/{org}/groups/{group}/members/{principal}?version={version}")
        path = get_document_path(line["org"], line["id"])
        if operation == "delete":
            return self.send_request("DELETE", f"{path}?version={version}")
        body = {name: value for name, value in line.items() if name not in ("op", "org", "id")}
        return self.send_request("PUT", path + ("/acl" if operation == "set_acl" else ""), body)

    def send_bulk(self, lines: list[Json]) -> Response:
        return self.send_request("POST", "/v1/bulk", "\n".join(map(json.dumps, lines)).encode())


def make_event(kind: str, request: Json, response: Response) -> Json:
    """Returns one entry of the record."""
    return {"kind": kind, "request": request, "status": response.status, "response": response.body,
            "start": response.start, "end": response.end}
