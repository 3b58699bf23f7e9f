package bench

import (
	"bufio"
	"errors"
	"os/exec"
	"testing"
)

func TestTreeIncludesRunningAndReapedChildren(t *testing.T) {
	// Only the subshell computes. It then waits for a line, and so does its parent.
	command := exec.Command("sh", "-c", `(i=0; while [ $i -lt 200000 ]; do i=$((i+1)); done; echo; read line); echo; read line`)
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err := errors.Join(inputErr, outputErr, command.Start()); err != nil {
		t.Fatal(err)
	}
	defer func() { _, _ = input.Close(), command.Wait() }()
	pid, lines := command.Process.Pid, bufio.NewScanner(output)
	for _, expectedTreeSize := range []int{2, 1} {
		lines.Scan()
		table, tableErr := readProcessTable()
		parent, parentErr := readProcessStatus(pid)
		treeTime, treeErr := table.readTreeCPUTime(pid)
		_, writeErr := input.Write([]byte("\n"))
		if err := errors.Join(tableErr, parentErr, treeErr, writeErr); err != nil {
			t.Fatal(err)
		}
		if tree := table.listTree(pid); len(tree) != expectedTreeSize || treeTime <= convertTicks(parent.UTime+parent.STime) {
			t.Errorf("tree %v used %s, expected %d processes and more than the parent's time", tree, treeTime, expectedTreeSize)
		}
	}
}
