package segment

// blocksPerCountingRead bounds the part of a segment that VisitPostings keeps from being evicted.
const blocksPerCountingRead = 256

// VisitPostings calls visit for each term, inside a read. It must retain neither argument.
// A damaged segment causes a *CorruptionError.
func (s *Segment) VisitPostings(visit func(term []byte, postings *Postings)) (err error) {
	terms := &termIterator{dictionary: &s.dictionary}
	var postings Postings
	for block := 0; block < s.dictionary.blockCount && err == nil; {
		err = s.Read(func() error {
			for end := min(block+blocksPerCountingRead, s.dictionary.blockCount); block < end; block++ {
				s.dictionary.requireBlock(block)
				for i := 0; i < termsPerBlock && terms.advance(); i++ {
					postings.ReadHeader(s, terms.location)
					visit(terms.getTerm(), &postings)
				}
			}
			return nil
		})
	}
	return err
}

// HasExactDocumentCount reports whether p.DocumentCount is more than an upper bound.
func (p *Postings) HasExactDocumentCount() bool {
	return p.GetCount() >= minRankedCount || p.DocumentCount <= 1
}
