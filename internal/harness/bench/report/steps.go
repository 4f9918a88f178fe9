package report

import (
	"maps"
	"slices"
	"time"
)

// BrokerExchange describes the ranks of one broker in one exchange.
type BrokerExchange struct {
	ExchangeIndex  int `json:"exchange"`
	GeneratorIndex int `json:"generator"`
	EndpointIndex  int `json:"endpoint"`
	// StartTime is on the generator's clock, and StepSeconds runs from it.
	StartTime   time.Time          `json:"start_time"`
	StepSeconds map[string]float64 `json:"steps_s"`
}

// StepTimes holds the times at which half of the brokers, 90% and all of them had finished a step.
type StepTimes struct {
	P50 float64 `json:"p50_s"`
	P90 float64 `json:"p90_s"`
	Max float64 `json:"max_s"`
}

// ListStepSeconds returns the time of each of the ranks' steps that was observed.
func (e *Exchange) ListStepSeconds() map[string]float64 {
	steps := map[string]float64{
		"started": round(e.Started.Seconds()), "published": round(e.Published.Seconds()), "completed": round(e.Completed.Seconds()),
		"released": round(e.Released.Seconds()), "peers_read": round(e.PeersRead.Seconds()), "read": round(e.Read.Seconds()),
	}
	maps.DeleteFunc(steps, func(_ string, seconds float64) bool { return seconds == 0 })
	return steps
}

func (r *Report) summarizeSteps() (exchanges []map[string]StepTimes) {
	var samples []map[string][]float64
	for _, broker := range r.BrokerExchanges {
		for len(samples) <= broker.ExchangeIndex {
			samples, exchanges = append(samples, map[string][]float64{}), append(exchanges, map[string]StepTimes{})
		}
		for name, seconds := range broker.StepSeconds {
			samples[broker.ExchangeIndex][name] = append(samples[broker.ExchangeIndex][name], seconds)
		}
	}
	for index, steps := range samples {
		for name, seconds := range steps {
			slices.Sort(seconds)
			findQuantile := func(quantile float64) float64 { return seconds[computeRank(quantile, int64(len(seconds)))-1] }
			exchanges[index][name] = StepTimes{P50: findQuantile(0.5), P90: findQuantile(0.9), Max: findQuantile(1)}
		}
	}
	return exchanges
}
