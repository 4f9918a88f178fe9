package keyspace

import (
	"bytes"
	"compress/flate"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestValuesHaveTheSpecifiedSizesAndAreIncompressible(t *testing.T) {
	const count = 50_000
	var all []byte
	smallest, largest := math.MaxInt, 0
	for index := range count {
		start := len(all)
		all = Values{Seed: 1}.Append(all, NewKey(KindData, index/2), WriteID(index%2))
		smallest, largest = min(smallest, len(all)-start), max(largest, len(all)-start)
	}
	if mean := len(all) / count; smallest != MinValueBytes || largest != MaxValueBytes || mean < 145 || mean > 155 {
		t.Errorf("sizes range from %d to %d with mean %d, expected 20 to 1024 with mean 150", smallest, largest, mean)
	}
	var compressed bytes.Buffer
	writer, _ := flate.NewWriter(&compressed, flate.DefaultCompression)
	if _, err := writer.Write(all); err != nil || writer.Close() != nil {
		t.Fatalf("compress: %v", err)
	}
	if compressed.Len() < len(all)*98/100 {
		t.Errorf("%d bytes compress to %d", len(all), compressed.Len())
	}
}

func TestIdentifyAcceptsOnlyTheExactValueOfTheKey(t *testing.T) {
	values := Values{Seed: 7}
	for sequence := range uint64(100) {
		key, write := NewJob(KindJob, 3, sequence).Key(5, SlotState), NewWriteID(3, sequence+1)
		value := values.Append(nil, key, write)
		if actual, isValid := values.Identify(key, value); !isValid || actual != write {
			t.Fatalf("Identify returned (%#x, %t), expected write %#x", actual, isValid, write)
		}
		expectRejected := func(change string, values Values, key Key, value []byte) {
			if _, isValid := values.Identify(key, value); isValid {
				t.Fatalf("Identify accepted the value of %q with %s", key, change)
			}
		}
		expectRejected("another key", values, key+1, value)
		expectRejected("another seed", Values{Seed: 8}, key, value)
		expectRejected("a byte removed", values, key, value[:len(value)-1])
		expectRejected("a byte added", values, key, append(value[:len(value):len(value)], 0))
		for index := range value {
			value[index] ^= 1
			expectRejected("a flipped bit", values, key, value)
			value[index] ^= 1
		}
	}
}

func TestNamesAreDistinctAndStayUnderTheirPrefix(t *testing.T) {
	previous := ""
	for _, index := range []int{0, 1, 15, 16, 4095, 4096, 50_000_000, IndexLimit - 1} {
		for _, kind := range []Kind{KindData, KindAbsent} {
			name := NewKey(kind, index).String()
			if name <= previous {
				t.Errorf("name %q of index %d does not sort after %q", name, index, previous)
			}
			previous = name
		}
	}
	seen := map[string]bool{}
	for _, job := range []Job{
		NewJob(KindJob, 0, 1), NewJob(KindJob, 0, 11), NewJob(KindJob, GeneratorLimit-1, 1), NewJob(KindExchange, 0, 1), NewJob(KindStorm, 0, 1),
	} {
		for _, rank := range []int{0, 1, RankLimit - 1} {
			for slot := range SlotLarge + 1 {
				name := job.Key(rank, slot).String()
				if seen[name] || !strings.HasPrefix(name, job.Prefix()) {
					t.Errorf("name %q is a duplicate, or is not under %q", name, job.Prefix())
				}
				seen[name] = true
			}
		}
	}
}

func TestZipfMatchesItsDistribution(t *testing.T) {
	const count, exponent, drawCount = 1000, 0.99, 1_000_000
	distribution, random := NewZipf(count, exponent), rand.New(rand.NewPCG(1, 2))
	var frequencies [count + 1]float64
	for range drawCount {
		frequencies[distribution.drawRank(random)]++
	}
	var total float64
	for rank := 1; rank <= count; rank++ {
		total += math.Pow(float64(rank), -exponent)
	}
	for rank := 1; rank <= count; rank++ {
		expected := drawCount * math.Pow(float64(rank), -exponent) / total
		if math.Abs(frequencies[rank]-expected) > 5*math.Sqrt(expected) {
			t.Errorf("rank %d was drawn %.0f times, expected %.0f", rank, frequencies[rank], expected)
		}
	}
	indexes := map[int]bool{}
	for range drawCount / 5 {
		indexes[distribution.DrawIndex(random)] = true
	}
	if len(indexes) != count || indexes[count] {
		t.Errorf("DrawIndex returned %d distinct indexes, expected all of [0, %d)", len(indexes), count)
	}
}

func TestNamerAppendsEachKeysName(t *testing.T) {
	first, second := NewJob(KindJob, 0, 7), NewJob(KindExchange, 1, 7)
	var namer Namer
	var actual, expected []byte
	for _, key := range []Key{first.Key(1, 0), first.Key(20, 2), NewKey(KindHot, 3), first.Key(3, 1), second.Key(3, 1), first.Key(0, 0)} {
		actual, expected = namer.AppendName(actual, key), key.AppendName(expected)
	}
	if string(actual) != string(expected) {
		t.Errorf("the names are %q, expected %q", actual, expected)
	}
}
