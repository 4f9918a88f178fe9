package keyspace

import (
	"math"
	"math/rand/v2"
)

// Zipf draws indexes from a scrambled Zipf distribution by rejection-inversion.
// rand.Zipf does not accept an exponent below 1. Zipf is immutable.
type Zipf struct {
	count    uint64
	exponent float64
	// The integral of the density's envelope ranges over [low, high].
	low, high float64
}

// NewZipf returns a distribution over [0, count). The exponent must not be 1,
// and count must be at most IndexLimit.
func NewZipf(count int, exponent float64) *Zipf {
	z := &Zipf{count: uint64(count), exponent: exponent}
	z.low, z.high = z.integrate(1.5)-1, z.integrate(float64(count)+0.5)
	return z
}

func (z *Zipf) integrate(x float64) float64 {
	return math.Expm1((1-z.exponent)*math.Log(x)) / (1 - z.exponent)
}

// DrawIndex returns an index. Popular indexes are spread over the whole range.
func (z *Zipf) DrawIndex(random *rand.Rand) int {
	// Multiplication by a prime above IndexLimit permutes the residues.
	const prime = 2654435761
	return int(z.drawRank(random) * prime % z.count)
}

// drawRank returns a rank in [1, count] with a probability proportional to rank^-exponent.
func (z *Zipf) drawRank(random *rand.Rand) uint64 {
	for {
		area := z.low + random.Float64()*(z.high-z.low)
		x := math.Exp(math.Log1p(area*(1-z.exponent)) / (1 - z.exponent))
		rank := min(max(math.Round(x), 1), float64(z.count))
		// Points this close to the rank are always under the density.
		if rank-x <= 0.4 || area >= z.integrate(rank+0.5)-math.Pow(rank, -z.exponent) {
			return uint64(rank)
		}
	}
}
