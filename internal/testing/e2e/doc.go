// Package e2e holds the end-to-end tests. Each starts its own cluster of real processes, and uses
// only the HTTP API, the command line and fault plans.
package e2e
