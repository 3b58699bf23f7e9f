package diskspace

// Level says for which writes a disk has space. A greater one allows fewer. Raft messages carry its value.
type Level int32

// The levels, from an empty disk to a full one.
const (
	LevelAll Level = iota
	// LevelEdits allows all but bulk writes, and LevelUrgent no edits either.
	LevelEdits
	LevelUrgent
	// LevelExhausted means that half of the reserve is used. The rest is kept for a majority that needs this node.
	LevelExhausted
	// LevelErasures is LevelExhausted with no free space but that reserved for erasures.
	LevelErasures
)

// AllowsEdits reports whether l is LevelAll or LevelEdits.
func (l Level) AllowsEdits() bool { return l <= LevelEdits }

// GetLevel counts the last erasureBytes of free space as reserved for erasures.
func (u Usage) GetLevel(erasureBytes uint64) Level {
	switch {
	case erasureBytes >= max(u.AvailableBytes, 1):
		return LevelErasures
	case !u.AllowsReplication():
		return LevelExhausted
	case !u.AllowsEdits():
		return LevelUrgent
	case u.GetBuildBytes() == 0:
		return LevelEdits
	}
	return LevelAll
}
