// Package simulation tests real clusters against a model of docs/api.md, repair.md, overload.md and restore.md. Its seeded
// histories mix writes, mistakes, repairs, overload, erasures, splits, backups and the promotion of standbys.
package simulation
