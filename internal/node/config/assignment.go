package config

import (
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"
)

// assignParents returns the index of a parent for each child. No parent gets more than the mean, rounded up.
// A choice depends on names and not on indexes, so adding or removing a node changes few others. See journal/stable-parents.md.
//
// A child first takes the parent whose name has the same number modulo modulus, unless modulus is 0. That balances consecutive
// names exactly. The remaining children use rendezvous hashing over the parents that are not full. Earlier children choose first.
func assignParents(children, parents []string, modulus int) []int {
	const unassigned = -1
	capacity := divideRoundingUp(len(children), len(parents))
	assignment, childCounts := slices.Repeat([]int{unassigned}, len(children)), make([]int, len(parents))
	if modulus > 0 {
		parentsByResidue := make(map[int]int, len(parents))
		for index, parent := range slices.Backward(parents) {
			parentsByResidue[computeResidue(parent, modulus)] = index
		}
		for index, child := range children {
			if parentIndex, isFound := parentsByResidue[computeResidue(child, modulus)]; isFound && childCounts[parentIndex] < capacity {
				assignment[index] = parentIndex
				childCounts[parentIndex]++
			}
		}
	}
	type candidate struct {
		index int
		hash  uint64
	}
	var candidates []candidate
	for index, parent := range parents {
		if childCounts[index] < capacity {
			candidates = append(candidates, candidate{index, xxh3.HashString(parent)})
		}
	}
	for index, child := range children {
		if assignment[index] != unassigned {
			continue
		}
		childHash, bestIndex, bestAffinity := xxh3.HashString(child), 0, uint64(0)
		for candidateIndex, parent := range candidates {
			if affinity := computeAffinity(childHash, parent.hash); affinity > bestAffinity {
				bestIndex, bestAffinity = candidateIndex, affinity
			}
		}
		assignment[index] = candidates[bestIndex].index
		if childCounts[assignment[index]]++; childCounts[assignment[index]] == capacity {
			candidates = slices.Delete(candidates, bestIndex, bestIndex+1)
		}
	}
	return assignment
}

// rankParents returns all indexes of parents in child's order of preference, starting with preferredIndex.
// The second choices of siblings, which include child, are spread evenly over the other parents.
func rankParents(child string, siblings, parents []string, preferredIndex int) []int {
	leadingIndexes := []int{preferredIndex}
	if others := slices.Delete(slices.Clone(parents), preferredIndex, preferredIndex+1); len(others) > 0 {
		fallbacks := assignParents(siblings, others, 0)
		leadingIndexes = append(leadingIndexes, slices.Index(parents, others[fallbacks[slices.Index(siblings, child)]]))
	}
	isLeading := func(index int) bool { return slices.Contains(leadingIndexes, index) }
	return slices.Concat(leadingIndexes, slices.DeleteFunc(sortByAffinity(child, parents), isLeading))
}

// sortByAffinity returns the indexes of parents in the order of rendezvous hashing.
func sortByAffinity(child string, parents []string) []int {
	indexes, affinities, childHash := make([]int, len(parents)), make([]uint64, len(parents)), xxh3.HashString(child)
	for index, parent := range parents {
		indexes[index], affinities[index] = index, computeAffinity(childHash, xxh3.HashString(parent))
	}
	slices.SortFunc(indexes, func(a, b int) int { return cmp.Compare(affinities[b], affinities[a]) })
	return indexes
}

// computeAffinity mixes the hashes of two names, with the multipliers of SplitMix64.
func computeAffinity(childHash, parentHash uint64) uint64 {
	mixed := (childHash ^ parentHash) * 0xbf58476d1ce4e5b9
	return (mixed ^ mixed>>32) * 0x94d049bb133111eb
}

// computeResidue returns the number that all digits of name form, modulo modulus.
func computeResidue(name string, modulus int) (residue int) {
	for _, character := range []byte(name) {
		if '0' <= character && character <= '9' {
			residue = (residue*10 + int(character-'0')) % modulus
		}
	}
	return residue
}

func divideRoundingUp(dividend, divisor int) int { return (dividend + divisor - 1) / divisor }
