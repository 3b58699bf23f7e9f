"""The values that each register can have held during an interval, and the permissions that follow."""

import bisect
import math
from collections import defaultdict
from collections.abc import Iterator

from http_client import Json

# (version, is_tombstone): the greater rank wins.
Rank = tuple[int, bool]
# ("content", org, id), ("acl", org, id) or ("member", org, group, principal).
RegisterKey = tuple[str, ...]
INITIAL_RANK: Rank = (0, True)


def split_line(line: Json) -> Iterator[tuple[RegisterKey, Rank, Json | None]]:
    """Yields the registers that a bulk line writes, each with the rank and the value (None for a tombstone)."""
    operation, org, version = line["op"], line["org"], line["version"]
    if operation in ("add_member", "remove_member"):
        is_removal = operation == "remove_member"
        yield ("member", org, line["group"], line["principal"]), (version, is_removal), None if is_removal else {}
    elif operation == "delete":
        yield ("content", org, line["id"]), (version, True), None
    elif operation == "set_acl":
        yield ("acl", org, line["id"]), (version, False), {name: set(line.get(name) or ()) for name in ("allow", "deny")}
    else:
        yield ("content", org, line["id"]), (version, False), {
            "title": line.get("title", ""), "body": line.get("body", ""), "attributes": line.get("attributes") or {}}
        if line.get("acl"):
            yield from split_line({"op": "set_acl", "org": org, "id": line["id"], **line["acl"]})


class Register:
    def __init__(self) -> None:
        self.values: dict[Rank, Json | None] = {INITIAL_RANK: None}
        # The start of the first attempt that was not refused.
        self.start_times: dict[Rank, float] = {INITIAL_RANK: -math.inf}
        self.ranks = [INITIAL_RANK]
        # From bound_times[i] on, the register is known to hold at least bound_ranks[i].
        self.bound_times = [-math.inf]
        self.bound_ranks = [INITIAL_RANK]

    def add_attempt(self, rank: Rank, value: Json | None, start: float) -> None:
        if rank not in self.values:
            bisect.insort(self.ranks, rank)
        self.values[rank] = value
        self.start_times[rank] = min(start, self.start_times.get(rank, math.inf))

    def raise_lower_bound(self, rank: Rank, end: float) -> None:
        """Notes that a response showed rank. Calls must be in order of end."""
        if rank > self.bound_ranks[-1]:
            self.bound_times.append(end)
            self.bound_ranks.append(rank)

    def get_lower_bound(self, start: float) -> Rank:
        return self.bound_ranks[bisect.bisect_left(self.bound_times, start) - 1]

    def get_possible_ranks(self, start: float, end: float) -> list[Rank]:
        first_index = bisect.bisect_left(self.ranks, self.get_lower_bound(start))
        return [rank for rank in self.ranks[first_index:] if self.start_times[rank] < end]

    def get_possible_values(self, start: float, end: float) -> list[Json | None]:
        return [self.values[rank] for rank in self.get_possible_ranks(start, end)]


def close_over_groups(user: str, edges: list[tuple[str, str]]) -> set[str]:
    principals = {f"user:{user}", "everyone"}
    while added := {f"group:{group}" for group, member in edges if member in principals} - principals:
        principals |= added
    return principals


class Model:
    def __init__(self) -> None:
        self.registers: defaultdict[RegisterKey, Register] = defaultdict(Register)
        self.document_ids: defaultdict[str, set[str]] = defaultdict(set)
        self.membership_keys: defaultdict[str, set[RegisterKey]] = defaultdict(set)
        self.attempt_times: defaultdict[str, list[float]] = defaultdict(list)
        self.principal_cache: dict[tuple[str, str, float], tuple[set[str], set[str]]] = {}

    def add_attempt(self, line: Json, start: float) -> None:
        bisect.insort(self.attempt_times[line["org"]], start)
        for key, rank, value in split_line(line):
            self.registers[key].add_attempt(rank, value, start)
            if key[0] == "member":
                self.membership_keys[key[1]].add(key)
            else:
                self.document_ids[key[1]].add(key[2])

    def resolve_principals(self, org: str, user: str, start: float, end: float) -> tuple[set[str], set[str]]:
        """Returns the principals that user can have held in the interval, and those held throughout it."""
        values = {(key[2], key[3]): self.registers[key].get_possible_values(start, end)
                  for key in self.membership_keys[org]}
        return (close_over_groups(user, [edge for edge, states in values.items() if {} in states]),
                close_over_groups(user, [edge for edge, states in values.items() if None not in states]))

    def may_read(self, org: str, document_id: str, rank: Rank, user: str, start: float, end: float) -> bool:
        """Returns whether that version, an ACL and the memberships can have allowed user at one instant.

        A value becomes possible only when a write starts, so those instants and start are sufficient.
        """
        content, acl_register = self.registers["content", org, document_id], self.registers["acl", org, document_id]
        start = max(start, content.start_times[rank])
        times = self.attempt_times[org]
        for instant in [start, *times[bisect.bisect_right(times, start):bisect.bisect_left(times, end)]]:
            if instant > start and content.get_lower_bound(instant) > rank:
                break
            interval = instant, math.nextafter(instant, math.inf)
            if (org, user, instant) not in self.principal_cache:
                self.principal_cache[org, user, instant] = self.resolve_principals(org, user, *interval)
            possible, certain = self.principal_cache[org, user, instant]
            if any(acl and acl["allow"] & possible and not acl["deny"] & certain
                   for acl in acl_register.get_possible_values(*interval)):
                return True
        return False

    def must_read(self, org: str, document_id: str, principals: tuple[set[str], set[str]],
                  start: float, end: float) -> bool:
        possible, certain = principals
        return all(acl and acl["allow"] & certain and not acl["deny"] & possible
                   for acl in self.registers["acl", org, document_id].get_possible_values(start, end))
