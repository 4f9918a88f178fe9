package memory

import (
	"slices"
	"sync"
)

// export is a reader that retains a snapshot. It has abort, or advance if it is required.
type export struct {
	abort   func()
	advance func(byteCount int) (isReleased bool)
}

// exportList is safe for concurrent use, and holds no lock while it calls an export. The zero value is empty.
type exportList struct {
	mutex   sync.Mutex
	exports []*export // oldest first
}

// AddExport implements base.Memory.
func (g *Governor) AddExport(abort func()) (remove func()) {
	return g.exports.addExport(&export{abort: abort})
}

// AddRequiredExport implements base.Memory.
func (g *Governor) AddRequiredExport(advance func(byteCount int) (isReleased bool)) (remove func()) {
	return g.exports.addExport(&export{advance: advance})
}

func (l *exportList) addExport(added *export) (remove func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.exports = append(l.exports, added)
	return func() { l.removeExport(added) }
}

func (l *exportList) removeExport(removed *export) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.exports = slices.DeleteFunc(l.exports, func(other *export) bool { return other == removed })
}

// listExports omits the keptCount oldest.
func (l *exportList) listExports(keptCount int) []*export {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.exports[min(keptCount, len(l.exports)):])
}

// abortNewest aborts the newest export that is neither required nor among the keptCount oldest. It reports whether there was one.
func (l *exportList) abortNewest(keptCount int) bool {
	for _, candidate := range slices.Backward(l.listExports(keptCount)) {
		if candidate.abort != nil {
			l.removeExport(candidate)
			candidate.abort()
			return true
		}
	}
	return false
}

// advanceRequired advances each required export that is not among the keptCount oldest. It reports whether there was one.
func (l *exportList) advanceRequired(keptCount, byteCount int) (hasAdvanced bool) {
	for _, candidate := range l.listExports(keptCount) {
		if candidate.advance == nil {
			continue
		}
		if hasAdvanced = true; candidate.advance(byteCount) {
			l.removeExport(candidate)
		}
	}
	return hasAdvanced
}
