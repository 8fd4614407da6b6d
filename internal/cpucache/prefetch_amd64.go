package cpucache

func prefetchRange(address, size uintptr)

//go:noescape
func prefetchLines(lines *uintptr, count int)
