package catalog

import "slices"

const (
	pageBits   = 6
	branchBits = 6
	pageSlots  = 1 << pageBits
)

// table is a dense array of fixed-size values, each with a variable-size payload. A snapshot takes
// constant time, and the first write to a page after it copies only the path to that page. With a
// pointer-free T, the garbage collector sees three pointers per 64 values.
type table[T any] struct {
	tableView[T]
	// A node whose epoch differs from this one is shared with a snapshot.
	epoch     uint64
	rootEpoch uint64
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
	slots []slot[T]
	// payloads is append-only, so copies of the page share it.
	payloads []byte
}

type slot[T any] struct {
	value      T
	start, end uint32
}

// getSlot returns zero values for an index past the end.
func (v *tableView[T]) getSlot(index uint32) (value T, payload []byte) {
	if index >= v.length {
		return value, nil
	}
	current := v.branches[index>>(pageBits+branchBits)].pages[index>>pageBits%(1<<branchBits)]
	found := &current.slots[index%pageSlots]
	return found.value, current.payloads[found.start:found.end:found.end]
}

func (t *table[T]) takeSnapshot() tableView[T] {
	t.epoch++
	return t.tableView
}

// setSlot overwrites a slot, or appends one if index is the length. It copies payload.
func (t *table[T]) setSlot(index uint32, value T, payload []byte) {
	current := t.getWritablePage(index)
	if index == t.length {
		t.length++
		current.slots = append(current.slots, slot[T]{})
	}
	target := &current.slots[index%pageSlots]
	target.value = value
	if slices.Equal(current.payloads[target.start:target.end], payload) {
		return
	}
	target.end = target.start
	if len(current.payloads)+len(payload) > cap(current.payloads) {
		current.compactPayloads(len(payload))
	}
	target.start = uint32(len(current.payloads))
	current.payloads = append(current.payloads, payload...)
	target.end = uint32(len(current.payloads))
}

// compactPayloads moves the referenced payloads to a new buffer with room for extraBytes more.
func (p *page[T]) compactPayloads(extraBytes int) {
	size := extraBytes
	for i := range p.slots {
		size += int(p.slots[i].end - p.slots[i].start)
	}
	compacted := slices.Grow([]byte(nil), size+size/8)
	for i := range p.slots {
		moved := &p.slots[i]
		payload := p.payloads[moved.start:moved.end]
		moved.start = uint32(len(compacted))
		compacted = append(compacted, payload...)
		moved.end = uint32(len(compacted))
	}
	p.payloads = compacted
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
		parent.pages = append(parent.pages, &page[T]{epoch: t.epoch})
	}
	current := parent.pages[pageIndex]
	if current.epoch != t.epoch {
		current = &page[T]{t.epoch, slices.Clone(current.slots), current.payloads}
		parent.pages[pageIndex] = current
	}
	return current
}
