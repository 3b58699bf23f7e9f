package maps

import (
	"internal/abi"
	"unsafe"
)

// hashKey gives all keys with an address one hash. Addresses differ between runs, and would decide the order of iteration.
func hashKey(typ *abi.MapType, key unsafe.Pointer, seed uintptr) uintptr {
	if containsAddress(typ.Key) {
		return 0
	}
	return typ.Hasher(key, seed)
}

func containsAddress(typ *abi.Type) bool {
	if !typ.Pointers() {
		return false
	}
	switch typ.Kind() {
	case abi.String:
		return false
	case abi.Array:
		return containsAddress(typ.ArrayType().Elem)
	case abi.Struct:
		for _, field := range typ.StructType().Fields {
			if containsAddress(field.Typ) {
				return true
			}
		}
		return false
	}
	return true
}
