"""Counts checks and violations for each promise."""

from collections import Counter, defaultdict


class Verdict:
    def __init__(self) -> None:
        self.check_counts: Counter[str] = Counter()
        self.violations: defaultdict[str, list[object]] = defaultdict(list)

    def add_check(self, promise: str, has_passed: object, *evidence: object) -> bool:
        self.check_counts[promise] += 1
        if not has_passed:
            self.violations[promise].append(evidence)
        return bool(has_passed)

    def has_failed(self) -> bool:
        return bool(self.violations)

    def print_report(self, example_count: int = 2) -> None:
        print(f"  {'promise':48}{'checks':>9}{'violations':>12}")
        for promise, check_count in sorted(self.check_counts.items()):
            print(f"  {promise:48}{check_count:9}{len(self.violations.get(promise, ())):12}")
        print(f"  {'total':48}{self.check_counts.total():9}{sum(map(len, self.violations.values())):12}")
        for promise, examples in self.violations.items():
            for evidence in examples[:example_count]:
                print(f"  VIOLATION {promise}: {str(evidence)[:1500]}", flush=True)
