package segment

// These instructions load into the second-level cache, which can have more misses outstanding than loads can.

// prefetchAddresses starts loading each of addresses.
//
//go:noescape
func prefetchAddresses(addresses []*byte)

// prefetchIndexed starts loading the element index>>shift, for each of indexes, of an array at base whose elements have size bytes.
//
//go:noescape
func prefetchIndexed(base *byte, indexes []uint32, shift, size uint)

// prefetchPart starts loading size bytes at offset from base. They need not exist.
//
//go:noescape
func prefetchPart(base *byte, offset, size uint)
