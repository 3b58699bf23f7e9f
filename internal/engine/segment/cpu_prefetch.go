package segment

const cacheLineSize = 64

// Prefetcher brings scattered bytes into the CPU cache. A cache miss takes some twenty times longer
// alone than among others, and Go has no prefetch instruction, so it collects the addresses and then
// loads them in one short loop.
type Prefetcher struct {
	addresses []*byte
	// loadedBits keeps the compiler from removing the loads.
	loadedBits byte
}

// addRange adds the cache lines of size bytes from data[offset], as far as they exist.
func (p *Prefetcher) addRange(data []byte, offset, size int) {
	last := min(offset+size, len(data)) - 1
	for ; offset < last; offset += cacheLineSize {
		p.addresses = append(p.addresses, &data[offset])
	}
	if last >= 0 {
		p.addresses = append(p.addresses, &data[last])
	}
}

// AddRow adds what scoring and filtering read of a document in the table of s.
func (p *Prefetcher) AddRow(s *Segment, document uint32) {
	p.addresses = append(p.addresses, &s.documents.lengths[lengthsSize*int(document)], &s.documents.positionWidths[document])
}

// AddRecordOffset adds what AddRecord reads.
func (p *Prefetcher) AddRecordOffset(s *Segment, document uint32) {
	p.addRange(s.documents.recordOffsets, recordOffsetSize*int(document), 1)
}

// AddRecord adds the ID of a document and the start of its layout.
func (p *Prefetcher) AddRecord(s *Segment, document uint32) {
	p.addRange(s.documents.records, int(getUint32(s.documents.recordOffsets, int(document))), 2*cacheLineSize)
}

// LoadAll loads what has been added.
func (p *Prefetcher) LoadAll() {
	var loadedBits byte
	for _, address := range p.addresses {
		loadedBits |= *address
	}
	clear(p.addresses)
	p.addresses, p.loadedBits = p.addresses[:0], loadedBits
}

// addShare adds about the part of list that concerns the documents from start to end, as if they were
// spread evenly over the segment of c. Beyond maxPrefetchedListSize, the CPU's own prefetcher takes over.
func (p *Prefetcher) addShare(c *Cursor, list []byte, start, end uint32) {
	const maxPrefetchedListSize = 16 << 10
	documentCount := c.segment.documents.count
	first, last := len(list)*int(start)/documentCount, len(list)*int(end)/documentCount
	p.addRange(list, max(first-cacheLineSize, 0), min(last-first+2*cacheLineSize, maxPrefetchedListSize))
}

// AddTitles adds the title impacts of the documents from start to end to p.
func (m *Impacts) AddTitles(p *Prefetcher, start, end uint32) {
	if m.cursor.impacts != nil {
		p.addShare(m.cursor, m.Titles, start, end)
	}
}

// AddChunks adds the chunk impacts of the documents from start to end to p, and for a sparse term its blocks.
func (m *Impacts) AddChunks(p *Prefetcher, start, end uint32) {
	c := m.cursor
	if c.impacts == nil {
		return
	}
	if p.addShare(c, m.Chunks, start, end); !m.IsDense {
		tableSize := c.blockCount * skipEntrySize
		p.addShare(c, c.data[:tableSize], start, end)
		p.addShare(c, c.data[tableSize:c.getSkipField(0, skipPositionOffset)>>3], start, end)
	}
}

// PrefetchChunks loads what probing a sparse term in count increasing documents reads.
func (m *Impacts) PrefetchChunks(p *Prefetcher, count int, getDocument func(index int) uint32) {
	c := m.cursor
	if c.impacts == nil {
		return
	}
	if start, end := getDocument(0), getDocument(count-1); 2*count >= int(end-start)*c.blocksPerDocument>>32 {
		m.AddChunks(p, start, end)
		p.LoadAll()
		return
	}
	for i := range count {
		p.addSkipEntries(c, getDocument(i))
	}
	p.LoadAll()
	for i := range count {
		block := c.FindBlock(getDocument(i))
		p.addBlock(c, block)
		p.addRange(m.Chunks, block*BlockSize, BlockSize)
	}
	p.LoadAll()
}

// addSkipEntries adds the entries that finding the block of document most likely reads.
func (p *Prefetcher) addSkipEntries(c *Cursor, document uint32) {
	if c.blockCount > 1 {
		p.addRange(c.data, max(c.estimateBlock(document)-1, 0)*skipEntrySize, 3*skipEntrySize)
	}
}

// addBlock adds the start of a block, and returns the document after the previous block's last.
func (p *Prefetcher) addBlock(c *Cursor, block int) (start uint32) {
	bitOffset, start := c.locateBlock(block)
	p.addRange(c.data, int(bitOffset>>3), cacheLineSize)
	return start
}
