//go:build !race

package apply

import (
	"maps"
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/internal/state/statemachine"
	"holloway.example/rootcast/internal/state/txn"
)

// BenchmarkAmplification reports the time to execute and build each load, divided by its estimate. With -cpu 1, a ratio far above 1 is an undercharged shape.
func BenchmarkAmplification(b *testing.B) {
	shapes := listAmplifyingShapes()
	for _, name := range slices.Sorted(maps.Keys(shapes)) {
		b.Run(name, func(b *testing.B) {
			log := buildLog(shapes[name], statemachine.NewestLevel, 1+shapes[name].commitCount/32, false)
			var cost txn.Cost
			for b.Loop() {
				b.StopTimer()
				applier := log.applySetup(b)
				b.StartTimer()
				for _, entry := range log.load {
					applier.applyEntry(entry)
					applier.startBuild(0)()
					applier.History.ReleaseWindow()
					cost = cost.Add(applier.update.Cost)
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(cost.EstimateTime()), "time/estimate")
			b.ReportMetric(float64(b.Elapsed())/float64(time.Millisecond)/float64(b.N*log.commitCount), "ms/commit")
		})
	}
}
