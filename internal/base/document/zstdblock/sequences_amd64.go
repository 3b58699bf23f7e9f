package zstdblock

const (
	predefinedMode = 0
	rleMode        = 1
	compressedMode = 2
)

// sequenceField is the literal length, the offset or the match length of a sequence.
type sequenceField struct {
	alphabet           *alphabet
	predefinedAccuracy int
	predefinedTable    *fseTable
}

func newSequenceField(a *alphabet, accuracy int, probabilities []int16) sequenceField {
	table := new(fseTable)
	buildTable(probabilities, accuracy, a, table)
	return sequenceField{a, accuracy, table}
}

// sequenceFields has the constants of RFC 8878, 3.1.1.3.2, in the order of the tables in a block.
var sequenceFields = [3]sequenceField{
	newSequenceField(newAlphabet(9, 0, append(make([]int, 16), 1, 1, 1, 1, 2, 2, 3, 3, 4, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16)),
		6, []int16{4, 3, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 1, 1, 1, 2, 2, 2, 2, 2, 2, 2, 2, 2, 3, 2, 1, 1, 1, 1, 1, -1, -1, -1, -1}),
	newSequenceField(newAlphabet(8, 1, []int{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24, 25, 26, 27, 28}),
		5, []int16{1, 1, 1, 1, 1, 1, 2, 2, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, -1, -1, -1, -1, -1}),
	newSequenceField(newAlphabet(9, 3, append(make([]int, 32), 1, 1, 1, 1, 2, 2, 3, 3, 4, 4, 5, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16)),
		6, []int16{
			1, 4, 3, 2, 2, 2, 2, 2, 2, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1,
			1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, -1, -1, -1, -1, -1, -1, -1,
		}),
}

// sequenceStream is a block's backward stream of sequences, from the position start to position.
type sequenceStream struct {
	count, start, position int
	states                 [len(sequenceFields)]int
}

// executeSequencesAVX2 writes the literals and the matches of at least one sequence to output, and returns how many bytes of each it has used.
// outputCount is -1 if the sequences are invalid, or if one has more than 56 bits.
//
//go:noescape
func executeSequencesAVX2(input *byte, stream *sequenceStream, tables *fseEntry, literals, output []byte) (literalCount, outputCount int)

// decodeSequences fills output from literals and from the sequences section at offset.
func (d *decoder) decodeSequences(offset int, literals, output []byte) bool {
	// More sequences than two bytes can count would exceed MaxContentBytes.
	stream := sequenceStream{count: int(d.input[offset])}
	if offset++; stream.count == 0 {
		return offset == d.blockEnd && len(literals) == len(output) && copy(output, literals) > 0
	} else if stream.count >= 128 {
		stream.count, offset = (stream.count-128)<<8|int(d.input[offset]), offset+1
	}
	modes, offset, isValid := d.input[offset], offset+1, true
	var accuracies [len(sequenceFields)]int
	for i, field := range sequenceFields {
		table := (*fseTable)(d.states[i<<maxAccuracy:])
		switch modes >> (6 - 2*i) & 3 {
		case predefinedMode:
			accuracies[i] = field.predefinedAccuracy
			copy(table[:], field.predefinedTable[:1<<field.predefinedAccuracy])
		case rleMode:
			symbol := int(d.input[offset])
			table[0], offset, isValid = field.alphabet.entries[symbol%maxSymbolCount], offset+1, symbol < field.alphabet.symbolCount
		case compressedMode:
			accuracies[i], offset, isValid = d.readTable(offset, field.alphabet, table)
		default:
			isValid = false
		}
		if !isValid {
			return false
		}
	}
	stream.start = 8 * offset
	if stream.position, isValid = d.findStreamEnd(offset, d.blockEnd); !isValid || stream.count == 0 || modes&3 != 0 {
		return false
	}
	for i, accuracy := range accuracies {
		stream.states[i], stream.position = d.readBits(stream.position, accuracy)
	}
	literalCount, outputCount := executeSequencesAVX2(&d.input[0], &stream, &d.states[0], literals, output)
	if outputCount < 0 || len(literals)-literalCount != len(output)-outputCount {
		return false
	}
	copy(output[outputCount:], literals[literalCount:])
	return true
}
