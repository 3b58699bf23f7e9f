// Package model holds an exhaustive state search of the read barrier, gate and route protocol, and runs
// package coordinator through every interleaving with a few writes. It consists of tests only.
// journal/protocol-model.md lists its abstractions and results.
package model
