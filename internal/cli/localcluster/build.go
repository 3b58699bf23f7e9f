package localcluster

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
)

const modulePath = "github.com/genswitch/genswitch"

// FindSourceRoot returns the root of the genswitch source tree that holds the working directory.
func FindSourceRoot(ctx context.Context) (string, error) {
	output, err := exec.CommandContext(ctx, "go", "list", "-m", "-f", "{{.Path}} {{.Dir}}").Output()
	if err != nil {
		return "", fmt.Errorf("go list -m: %w", err)
	}
	root, isInside := strings.CutPrefix(strings.TrimSpace(string(output)), modulePath+" ")
	if !isInside {
		return "", fmt.Errorf("the working directory is outside the module %s", modulePath)
	}
	return root, nil
}

// BuildFaultBinary builds genswitch from sourceRoot with the tag "faults" and any further flags.
func BuildFaultBinary(ctx context.Context, sourceRoot, outputPath string, flags ...string) error {
	arguments := append([]string{"build", "-tags=faults", "-buildvcs=false", "-o", outputPath}, flags...)
	command := exec.CommandContext(ctx, "go", append(arguments, "./cmd/genswitch")...)
	command.Dir = sourceRoot
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("build genswitch: %w\n%s", err, output)
	}
	return nil
}
