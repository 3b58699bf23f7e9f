package document

// MaxRepairIntervals bounds the repairs that a register, and so a line of the feed, lists separately.
const MaxRepairIntervals = 100
