package broker

import "reflect"

// PostStats sends the result of GetStats to results, which must have space. It is safe from any goroutine.
func (b *Broker) PostStats(results chan<- Stats) { b.loop.Post(func() { results <- b.GetStats() }) }

// Add adds the counters of another loop of the same relay. ParentName becomes the least name, which is empty if a loop has no parent.
func (s *Stats) Add(other *Stats) {
	s.ParentName = min(s.ParentName, other.ParentName)
	addCounters(reflect.ValueOf(s).Elem(), reflect.ValueOf(other).Elem())
}

// addCounters adds each unsigned integer in addend to the same one in sum.
func addCounters(sum, addend reflect.Value) {
	switch {
	case sum.CanUint():
		sum.SetUint(sum.Uint() + addend.Uint())
	case sum.Kind() == reflect.Struct:
		for index := range sum.NumField() {
			addCounters(sum.Field(index), addend.Field(index))
		}
	case sum.Kind() == reflect.Array:
		for index := range sum.Len() {
			addCounters(sum.Index(index), addend.Index(index))
		}
	}
}
