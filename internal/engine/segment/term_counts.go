package segment

// blocksPerCountingRead bounds the part of a segment that VisitTermCounts keeps from being evicted.
const blocksPerCountingRead = 256

// VisitTermCounts calls visit for each term, whose bytes it must not retain. The counts include deleted documents.
// A damaged segment causes a *CorruptionError.
func (s *Segment) VisitTermCounts(visit func(term []byte, counts TermCounts)) (err error) {
	terms := &termIterator{dictionary: &s.dictionary}
	var postings Postings
	for block := 0; block < s.dictionary.blockCount && err == nil; {
		err = s.Read(func() error {
			for end := min(block+blocksPerCountingRead, s.dictionary.blockCount); block < end; block++ {
				s.dictionary.requireBlock(block)
				for i := 0; i < termsPerBlock && terms.advance(); i++ {
					postings.ReadHeader(s, terms.location)
					visit(terms.getTerm(), postings.Counts)
				}
			}
			return nil
		})
	}
	return err
}
