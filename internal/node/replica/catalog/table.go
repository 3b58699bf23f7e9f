package catalog

import (
	"encoding/binary"
	"runtime"
	"slices"
)

const (
	pageBits   = 6
	branchBits = 6
	pageSlots  = 1 << pageBits
	// From this index on, a new page starts at the size of the previous one. The slack would show in a smaller table.
	minPreallocatedIndex = 8 * pageSlots
)

// table is a dense array of fixed-size values, each with a variable-size payload. A snapshot takes
// constant time, and the first write to a page after it copies only the path to that page. With a
// pointer-free T, the garbage collector sees three pointers per 64 values.
type table[T any] struct {
	tableView[T]
	// A node whose epoch differs from this one is shared with a snapshot.
	epoch     uint64
	rootEpoch uint64
	// The table that this one was cloned from may append to the payloads of a page whose epoch is below firstEpoch.
	firstEpoch uint64
	// id is unique in the process, so that it and an epoch identify the content of a page. It is 0 until getID is called.
	id uint64
}

// tableView is an immutable snapshot of a table.
type tableView[T any] struct {
	branches []*branch[T]
	length   uint32
}

type branch[T any] struct {
	epoch uint64
	pages []*page[T]
}

type page[T any] struct {
	epoch uint64
	// The page is a copy of that of sourceEpoch, except in the slots whose bits are set in changedSlots.
	sourceEpoch, changedSlots uint64
	slots                     []slot[T]
	// payloads holds each payload after its length. It is append-only, so copies of the page share it.
	payloads []byte
}

type slot[T any] struct {
	value T
	// start is the payload's offset in page.payloads plus 1, or 0 if the payload is empty.
	start uint32
}

// getSlot returns zero values for an index past the end.
func (v *tableView[T]) getSlot(index uint32) (value T, payload []byte) {
	if index >= v.length {
		return value, nil
	}
	current := v.getPage(index)
	found := &current.slots[index%pageSlots]
	return found.value, current.getPayload(found)
}

// getValue is getSlot for an index in the table, without a read of the payload.
func (v *tableView[T]) getValue(index uint32) T { return v.getPage(index).slots[index%pageSlots].value }

// prefetchSlots loads slots and the starts of their payloads into the CPU cache. Each step has a loop of its own, in which the
// cache misses of all indexes overlap.
func prefetchSlots[T any, Index ~uint32](v *tableView[T], indexes []Index) {
	const batchSize, typicalPayloadSize = 64, 32
	var loadedBits uint32
	var buffer [batchSize]*page[T]
	var starts [batchSize]uint32
	for batch := range slices.Chunk(indexes, batchSize) {
		pages := buffer[:0]
		for _, index := range batch {
			if uint32(index) < v.length {
				starts[len(pages)], pages = uint32(index)%pageSlots, append(pages, v.getPage(uint32(index)))
			}
		}
		for _, current := range pages {
			loadedBits |= uint32(len(current.slots) + len(current.payloads))
		}
		for i, current := range pages {
			starts[i] = current.slots[starts[i]].start
		}
		for i, current := range pages {
			if start := int(starts[i]); start != 0 {
				loadedBits |= uint32(current.payloads[start-1] | current.payloads[min(start+typicalPayloadSize, len(current.payloads))-1])
			}
		}
	}
	runtime.KeepAlive(loadedBits)
}

func (v *tableView[T]) getPage(index uint32) *page[T] {
	return v.branches[index>>(pageBits+branchBits)].pages[index>>pageBits%(1<<branchBits)]
}

func (p *page[T]) getPayload(s *slot[T]) (payload []byte) {
	if s.start != 0 {
		payload, _ = cutSized(p.payloads[s.start-1:])
	}
	return payload
}

func (t *table[T]) takeSnapshot() tableView[T] {
	t.epoch++
	return t.tableView
}

// clone returns an independent copy, in constant time.
func (t *table[T]) clone() table[T] {
	view := t.takeSnapshot()
	return table[T]{tableView: view, epoch: t.epoch, firstEpoch: t.epoch}
}

// setSlot overwrites a slot, or appends one if index is the length. It copies payload.
func (t *table[T]) setSlot(index uint32, value T, payload []byte) {
	current := t.getWritablePage(index)
	isNew := index == t.length
	if isNew {
		t.length++
		current.addSlot()
	}
	target := &current.slots[index%pageSlots]
	target.value, current.changedSlots = value, current.changedSlots|1<<(index%pageSlots)
	if slices.Equal(current.getPayload(target), payload) {
		return
	}
	if target.start = 0; len(payload) == 0 {
		return
	}
	neededBytes := len(payload) + binary.MaxVarintLen32
	hasCapacity := len(current.payloads)+neededBytes <= cap(current.payloads)
	switch {
	case isNew && len(current.slots) == pageSlots:
		// Most pages are never written again once they are full.
		current.compactPayloads(neededBytes)
	case !hasCapacity && isNew:
		current.compactPayloads(neededBytes + len(current.payloads)/2)
	case !hasCapacity:
		current.compactPayloads(neededBytes + len(current.payloads)/16)
	}
	target.start, current.payloads = uint32(len(current.payloads)+1), appendSized(current.payloads, payload)
}

// addSlot never allocates more than pageSlots.
func (p *page[T]) addSlot() {
	if count := len(p.slots); count == cap(p.slots) {
		p.slots = append(make([]slot[T], 0, min(max(2*count, 1), pageSlots)), p.slots...)
	}
	p.slots = append(p.slots, slot[T]{})
}

// compactPayloads moves the referenced payloads to a new buffer with room for extraBytes more.
func (p *page[T]) compactPayloads(extraBytes int) {
	size := extraBytes
	for i := range p.slots {
		size += len(p.getSizedPayload(&p.slots[i]))
	}
	compacted := slices.Grow([]byte(nil), size)
	for i := range p.slots {
		if moved := &p.slots[i]; moved.start != 0 {
			moved.start, compacted = uint32(len(compacted)+1), append(compacted, p.getSizedPayload(moved)...)
		}
	}
	p.payloads = compacted
}

// getSizedPayload returns the payload with its length.
func (p *page[T]) getSizedPayload(s *slot[T]) []byte {
	if s.start == 0 {
		return nil
	}
	_, rest := cutSized(p.payloads[s.start-1:])
	return p.payloads[s.start-1 : len(p.payloads)-len(rest)]
}

func (t *table[T]) getWritablePage(index uint32) *page[T] {
	if t.rootEpoch != t.epoch {
		t.branches, t.rootEpoch = slices.Clone(t.branches), t.epoch
	}
	branchIndex, pageIndex := int(index>>(pageBits+branchBits)), int(index>>pageBits%(1<<branchBits))
	if branchIndex == len(t.branches) {
		t.branches = append(t.branches, &branch[T]{epoch: t.epoch})
	}
	parent := t.branches[branchIndex]
	if parent.epoch != t.epoch {
		parent = &branch[T]{t.epoch, slices.Clone(parent.pages)}
		t.branches[branchIndex] = parent
	}
	if pageIndex == len(parent.pages) {
		added := &page[T]{epoch: t.epoch}
		if index >= minPreallocatedIndex {
			added.slots, added.payloads = make([]slot[T], 0, pageSlots), make([]byte, 0, len(t.getPage(index-1).payloads)*17/16)
		}
		parent.pages = append(parent.pages, added)
	}
	current := parent.pages[pageIndex]
	if current.epoch != t.epoch {
		payloads := current.payloads
		if current.epoch < t.firstEpoch {
			payloads = slices.Clip(payloads)
		}
		current = &page[T]{epoch: t.epoch, sourceEpoch: current.epoch, slots: slices.Clone(current.slots), payloads: payloads}
		parent.pages[pageIndex] = current
	}
	return current
}
