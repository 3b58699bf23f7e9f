package document

// MaxRepairIntervals bounds the repairs that a register, and so a line of the feed, lists separately.
const MaxRepairIntervals = 100

// MaxDiscardedHashes bounds the hashes of discarded writes that a register, and so a line of the feed, keeps.
const MaxDiscardedHashes = 8

// MaxPastWrites bounds the superseded writes and attribute updates that a line of the feed lists for one register.
const MaxPastWrites = 16
