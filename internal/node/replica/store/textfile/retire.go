package textfile

import "errors"

// epoch counts the calls of RetireFile and WatchPins.
type epoch uint64

// SealFile ends appends to a file, and waits until all of its locations are published.
func (s *Set) SealFile(number Number) error {
	f, err := s.getFile(number)
	if err == nil {
		s.sealFile(f)
	}
	return err
}

func (s *Set) sealFile(f *file) {
	for i := range s.streams {
		state := &s.streams[i]
		state.mutex.Lock()
		if state.active == f {
			state.active = nil
		}
		state.mutex.Unlock()
	}
	f.appends.Wait()
}

// SealFiles seals all files, and returns the highest number among them.
func (s *Set) SealFiles() (last Number) {
	for _, f := range s.getFiles() {
		s.sealFile(f)
		last = max(last, f.number)
	}
	return last
}

// WatchPins returns a function that reports whether all pins from before the call have been released.
func (s *Set) WatchPins() (areReleased func() bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.epoch++
	start := s.epoch
	return func() bool {
		s.mutex.RLock()
		defer s.mutex.RUnlock()
		return s.getOldestPinLocked() >= start
	}
}

func (s *Set) getOldestPinLocked() epoch {
	oldest := s.epoch
	for pinned := range s.pinCounts {
		oldest = min(oldest, pinned)
	}
	return oldest
}

// PinFiles keeps every file that is not yet retired, future ones included, readable until unpin is
// called.
func (s *Set) PinFiles() (unpin func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pinned := s.epoch
	s.pinCounts[pinned]++
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.pinCounts[pinned]--; s.pinCounts[pinned] == 0 {
			delete(s.pinCounts, pinned)
		}
	}
}

// RetireFile schedules the deletion of a sealed file. Neither the current index nor the one that
// would survive a crash may refer to it.
func (s *Set) RetireFile(number Number) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.retired[number] = s.epoch
	s.epoch++
}

// DeleteRetiredFiles deletes the retired files that are not pinned.
func (s *Set) DeleteRetiredFiles() (err error) {
	for _, f := range s.takeRetiredFiles() {
		err = errors.Join(err, f.close(), s.removals.RemoveFile(s.filesystem, f.path))
	}
	return err
}

// HasPinnedRetiredFiles reports whether a pin is delaying the deletion of a file.
func (s *Set) HasPinnedRetiredFiles() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	oldestPin := s.getOldestPinLocked()
	for _, lastEpoch := range s.retired {
		if lastEpoch >= oldestPin {
			return true
		}
	}
	return false
}

func (s *Set) takeRetiredFiles() (taken []*file) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	oldestPin := s.getOldestPinLocked()
	for number, lastEpoch := range s.retired {
		if lastEpoch < oldestPin {
			taken = append(taken, s.files[number])
			delete(s.files, number)
			delete(s.retired, number)
		}
	}
	return taken
}
