package segment

const (
	// A term without a title occurrence has impacts from minBoundedCount positions on.
	minBoundedCount = 3
	// A term has champions outside titles, and may be dense, from minRankedCount positions on.
	minRankedCount = 32
	// At most one in championShare of a term's documents is a champion for its chunk impact.
	championShare = 32
	// A term is dense if it is in one of denseShare documents or more, and in minRankedCount.
	denseShare = 5
	// maxTermHeaderSize covers five varints and five impacts.
	maxTermHeaderSize = 32
	// maxTermPrefetchBytes covers all of most terms, and the champions of the others.
	maxTermPrefetchBytes = 32 << 10
)

// Flags of a term's first varint.
const (
	hasTitlesFlag = 1 << iota
	hasChunkCountFlag
	termFlagBits = iota
)

// TermCounts are the document frequencies of a term.
type TermCounts struct {
	Titles, Chunks uint64 // that contain the term
}

// Add adds other to c.
func (c *TermCounts) Add(other TermCounts) {
	c.Titles += other.Titles
	c.Chunks += other.Chunks
}

// Subtract subtracts other from c.
func (c *TermCounts) Subtract(other TermCounts) {
	c.Titles -= other.Titles
	c.Chunks -= other.Chunks
}

// Postings is everything that a segment holds for one term. The zero value is a term that it lacks.
type Postings struct {
	PositionList
	Counts   TermCounts
	Location Term
	// DocumentCount is exact for a frequent term, and otherwise an upper bound.
	DocumentCount int
	// MaxImpacts bounds the term in every document. Outside Champions, no title has the term and no
	// chunk impact exceeds RestImpact.
	MaxImpacts            Impacts
	RestImpact, minImpact byte
	Champions             Champions
	// Levels is nil unless the term is dense.
	Levels Levels
}

func isDense(termDocumentCount, documentCount int) bool {
	return termDocumentCount >= minRankedCount && termDocumentCount*denseShare >= documentCount
}

// Reset makes p describe a term of s, which may be NoTerm, for the current read.
func (p *Postings) Reset(s *Segment, term Term) {
	p.ReadHeader(s, term)
	p.RequireImpacts()
}

// RequireImpacts makes p.Champions and p.Levels valid. Each read that uses them must call it.
func (p *Postings) RequireImpacts() {
	p.blocks.Require(p.Champions.data)
	p.blocks.Require(p.Levels)
}

// PrefetchTerm starts loading the header of a term.
func (s *Segment) PrefetchTerm(term Term) {
	s.blocks.Prefetch(s.getTermHeader(term))
	prefetchBytes(s.postings[term:][:twoLineSpan])
}

func (s *Segment) getTermHeader(term Term) []byte { return s.postings[term:][:maxTermHeaderSize] }

// ReadHeader is Reset without RequireImpacts.
func (p *Postings) ReadHeader(s *Segment, term Term) {
	if *p = (Postings{}); term == NoTerm {
		return
	}
	s.blocks.Require(s.getTermHeader(term))
	data := s.postings
	p.Location = term
	first, offset := readUvarint(data, int(term))
	count := first >> termFlagBits
	if p.Counts.Chunks = count; first&hasChunkCountFlag != 0 {
		p.Counts.Chunks, offset = readUvarint(data, offset)
	}
	if first&hasTitlesFlag != 0 {
		p.MaxImpacts.Title = data[offset]
		p.Counts.Titles, offset = readUvarint(data, offset+1)
	}
	if p.MaxImpacts.Chunk = MaxImpact; first&hasTitlesFlag != 0 || count >= minBoundedCount || s.storedChunkCount > 0 {
		p.MaxImpacts.Chunk, offset = data[offset], offset+1
	}
	if s.storedChunkCount > 0 {
		offset++
	}
	documentCount, bodyChampionCount := count, uint64(0)
	if p.RestImpact = p.MaxImpacts.Chunk; count >= minRankedCount {
		p.RestImpact, p.minImpact = data[offset], data[offset+1]
		documentCount, offset = readUvarint(data, offset+2)
		bodyChampionCount, offset = readUvarint(data, offset)
	}
	p.DocumentCount = int(min(documentCount, uint64(s.documents.count)))
	data = data[offset:]
	size := championSize * (p.Counts.Titles + bodyChampionCount)
	p.Champions, data = Champions{data[:size], getImpactWidth(s.documents.count)}, data[size:]
	if size := getLevelsSize(s.documents.count); isDense(p.DocumentCount, s.documents.count) {
		p.Levels, data = data[:size], data[size:]
	}
	if s.storedChunkCount > 0 {
		data = data[getStoredChunkListSize(uint32(p.Counts.Chunks), s.storedChunkCount):]
	}
	p.PositionList = newPositionList(data, uint32(count), s.documents.positionCount)
	if p.blocks = s.blocks; !s.blocks.IsResident() {
		termSize := len(s.postings) - int(term) - len(data) + p.getSize()
		s.blocks.Prefetch(s.postings[term:][:min(termSize, maxTermPrefetchBytes)])
	}
}
