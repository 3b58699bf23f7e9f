package analysis

import "sort"

// sourceOffsets maps each byte of the terms that filters have rewritten to the text offset of the character that produced it.
// It stores runs of bytes, because a ligature folds to ten times its bytes and one token can have megabytes.
type sourceOffsets struct {
	runs []offsetRun
	// end is the index in pipeline.termBytes of the first byte without an offset.
	end uint32
}

// offsetRun covers pipeline.termBytes from start to the next run. Its bytes have one offset, or consecutive ones if it has consecutiveFlag.
type offsetRun struct{ start, offset uint32 }

// consecutiveFlag is above every text offset.
const consecutiveFlag = 1 << 31

func (r offsetRun) getOffset(index uint32) uint32 {
	if r.offset < consecutiveFlag {
		return r.offset
	}
	return r.offset - consecutiveFlag + index - r.start
}

// extendTo assigns offset to the bytes from s.end to end.
func (s *sourceOffsets) extendTo(end, offset uint32) {
	start := s.end
	if end <= start {
		return
	}
	if s.end = end; len(s.runs) > 0 {
		last := &s.runs[len(s.runs)-1]
		if last.getOffset(start) == offset && last.getOffset(end-1) == offset {
			return
		} else if last.start+2 == end && last.offset+1 == offset {
			last.offset |= consecutiveFlag
			return
		}
	}
	s.runs = append(reserveSlice(s.runs, 1), offsetRun{start, offset})
}

func (s *sourceOffsets) getOffset(index uint32) uint32 {
	return s.runs[sort.Search(len(s.runs), func(i int) bool { return s.runs[i].start > index })-1].getOffset(index)
}
