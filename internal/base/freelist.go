package base

// FreeList is a stack of values to reuse. The zero value is empty.
type FreeList[Value any] []Value

// Push adds value.
func (l *FreeList[Value]) Push(value Value) { *l = append(*l, value) }

// Pop removes and returns the value that was added last.
func (l *FreeList[Value]) Pop() (value Value, isFound bool) {
	last := len(*l) - 1
	if last >= 0 {
		value, *l = (*l)[last], (*l)[:last]
	}
	return value, last >= 0
}
