# Pasted paragraphs

## Problem

Paragraphs are 2% of the live queries, so they are its p99, and they took half of all ranking time on 100 machines. One cost 21 to 33 ms on a partition of 2 GB, and 7.6 only after
a replica had [derived chunk lists](large-organizations.md) from about 1,500 of them, which began again after each cutover.

## Decision

A search [sums positions by chunk directly](../docs/development/search.md#long-queries), and only as many lists as its threshold needs. Nothing is stored, and no list is cached.
