version: "2"

run:
  tests: true
  allow-parallel-runners: true

linters:
  default: standard
  enable:
    - forbidigo
  settings:
    forbidigo:
      forbid:
        - pattern: ^synctest\.Test$
          msg: call fakeclock.RunTest, which does not crash the race detector
        - pattern: \.SingleDelete$
          msg: call Delete, since Pebble panics if a compaction meets a damaged block after a single delete

formatters:
  enable:
    - gofmt

issues:
  max-issues-per-linter: 0
  max-same-issues: 0
