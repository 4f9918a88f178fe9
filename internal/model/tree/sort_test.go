package tree

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
)

func TestSortWritesKeepsLastWriteOfEachKey(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	generators := map[string]func() string{
		"one key":        func() string { return "key" },
		"trailing zeros": func() string { return "k" + strings.Repeat("\x00", random.IntN(40)) },
		"distinct":       func() string { return strconv.FormatUint(random.Uint64(), 36) },
		"equal heads": func() string {
			return strconv.Itoa(random.IntN(3)) + strings.Repeat("/", 20) + strconv.Itoa(random.IntN(5000))
		},
	}
	for name, generateKey := range generators {
		for _, count := range []int{2, 100, 10 * minSortTaskWrites} {
			writes, expected := make([]write, count), map[string]string{}
			for index := range writes {
				writes[index] = write{key: []byte(generateKey()), payload: []byte(strconv.Itoa(index))}
				expected[string(writes[index].key)] = string(writes[index].payload)
			}
			if !slices.EqualFunc(sortWrites(writes), slices.Sorted(maps.Keys(expected)), func(actual write, key string) bool {
				return string(actual.key) == key && string(actual.payload) == expected[key]
			}) {
				t.Errorf("%s: %d sorted writes differ from the model", name, count)
			}
		}
	}
}
