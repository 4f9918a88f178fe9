//go:build !race

package apply

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
)

// amplifyingShape is a load that causes the most work for the least request.
type amplifyingShape struct {
	// setup returns commits that must succeed. The first gets the version 1.
	setup       func() []kv.Txn
	commitCount int
	buildCommit func(index int, random *rand.Rand) kv.Txn
}

// maxSetupBytes keeps each commit of a setup below kv.MaxCommitBytes.
const maxSetupBytes = 8 << 20

var longName = strings.Repeat("n", kv.MaxKeyBytes-32)

func buildTxn(operations ...kv.Operation) kv.Txn { return kv.Txn{Operations: operations} }

// buildPuts returns the commits that put valueBytes at the keys prefix + index, for each index below keyCount.
func buildPuts(prefix string, keyCount, valueBytes int, lease kv.LeaseID) (commits []kv.Txn) {
	value, puts := make([]byte, valueBytes), make([]kv.Operation, keyCount)
	for index := range puts {
		puts[index] = kv.Operation{Kind: kv.OperationPut, Key: fmt.Sprint(prefix, index), Value: value, Lease: lease}
	}
	for operations := range slices.Chunk(puts, maxSetupBytes/(len(prefix)+valueBytes+8)) {
		commits = append(commits, buildTxn(operations...))
	}
	return commits
}

func buildTransfer(kind kv.OperationKind, source, destination string) kv.Operation {
	return kv.Operation{Kind: kind, Key: source, Value: []byte(destination), Delta: kv.AllKeys}
}

// buildTransferShape copies the keys under a/ to b/, or moves them back and forth.
func buildTransferShape(kind kv.OperationKind, name string, keyCount, valueBytes, commitCount int, ttl time.Duration) amplifyingShape {
	return amplifyingShape{
		func() []kv.Txn { return buildPuts("a/"+name, keyCount, valueBytes, 0) }, commitCount,
		func(index int, _ *rand.Rand) kv.Txn {
			transfer := buildTransfer(kind, "a/", "b/")
			if kind.IsMove() && index%2 == 1 {
				transfer = buildTransfer(kind, "b/", "a/")
			}
			if transfer.TTL = ttl; kind == kv.OperationCopy {
				return buildTxn(kv.Operation{Kind: kv.OperationDeletePrefix, Key: "b/"}, transfer)
			}
			return buildTxn(transfer)
		},
	}
}

// buildAppendShape appends one byte to each of keyCount values.
func buildAppendShape(keyCount, valueBytes, commitCount int) amplifyingShape {
	return amplifyingShape{
		func() []kv.Txn { return buildPuts("a/", keyCount, valueBytes, 0) }, commitCount,
		func(index int, _ *rand.Rand) (commit kv.Txn) {
			for keyIndex := index; keyIndex < keyCount; keyIndex += commitCount {
				commit.Operations = append(commit.Operations, kv.Operation{Kind: kv.OperationAppend, Key: fmt.Sprint("a/", keyIndex), Value: []byte{1}})
			}
			return commit
		},
	}
}

// buildInterleavedShape appends to all of keyCount values in turn, roundCount times in each commit. The listing after
// a prefix deletion forces a build, which ends the sharing of a rewritten chunk.
func buildInterleavedShape(keyCount, roundCount, commitCount int) amplifyingShape {
	appends := buildAppendShape(keyCount, tree.ChunkBytes-100, 1)
	return amplifyingShape{
		func() (commits []kv.Txn) {
			for index := range commitCount {
				commits = append(commits, buildPuts(fmt.Sprint("d/", index, "/"), 5000, 0, 0)...)
			}
			return append(commits, appends.setup()...)
		}, commitCount,
		func(index int, _ *rand.Rand) kv.Txn {
			return buildTxn(append(slices.Repeat(appends.buildCommit(0, nil).Operations, roundCount),
				kv.Operation{Kind: kv.OperationDeletePrefix, Key: fmt.Sprint("d/", index, "/")},
				buildTransfer(kv.OperationCopy, fmt.Sprint("d/", index-1, "/"), "b/"))...)
		},
	}
}

// buildScatteredShape gives each commit many small elements, at random keys whose values fill a leaf each.
func buildScatteredShape(addElement func(commit *kv.Txn, key string)) amplifyingShape {
	const keyCount, elementCount = 2000, 1000
	return amplifyingShape{
		func() []kv.Txn { return buildPuts("a/", keyCount, kv.MaxInlineBytes-16, 0) }, 8,
		func(_ int, random *rand.Rand) kv.Txn {
			commit := buildTxn(kv.Operation{Kind: kv.OperationPut, Key: "k"})
			for range elementCount {
				addElement(&commit, fmt.Sprint("a/", random.IntN(keyCount)))
			}
			return commit
		},
	}
}

func buildPrefixConditionShape(valueBytes int) amplifyingShape {
	return amplifyingShape{
		func() []kv.Txn { return buildPuts("a/", 4000, valueBytes, 0) }, 200,
		func(int, *rand.Rand) kv.Txn {
			commit := buildTxn(kv.Operation{Kind: kv.OperationPut, Key: "k"})
			commit.Conditions = []kv.Condition{{Kind: kv.ConditionPrefixUnchangedSince, Key: "a/", Version: 1}}
			return commit
		},
	}
}

func listAmplifyingShapes() map[string]amplifyingShape {
	const leaseCount, leaseKeyCount = 8, 2000
	shapes := map[string]amplifyingShape{
		"large copies":                       buildTransferShape(kv.OperationCopyOverwriting, "", 30, 1<<20, 16, 0),
		"small copies":                       buildTransferShape(kv.OperationCopyOverwriting, "", 1, 120<<10, 4000, 0),
		"copies of inline":                   buildTransferShape(kv.OperationCopy, "", 60, kv.MaxInlineBytes, 3000, 0),
		"copies with a TTL":                  buildTransferShape(kv.OperationCopyOverwriting, "", 128, 0, 400, time.Hour),
		"moves of long keys":                 buildTransferShape(kv.OperationMove, longName, 120, 0, 1200, 0),
		"moves of short keys":                buildTransferShape(kv.OperationMoveOverwriting, "", 128, 0, 800, 0),
		"one commit's appends":               buildAppendShape(7000, tree.ChunkBytes-2, 1),
		"small appends":                      buildAppendShape(7000, tree.ChunkBytes-2, 350),
		"inline appends":                     buildAppendShape(20_000, kv.MaxInlineBytes-1, 2),
		"small inline appends":               buildAppendShape(20_000, kv.MaxInlineBytes-1, 1600),
		"interleaved appends":                buildInterleavedShape(2400, 20, 1),
		"interleaved appends past the limit": buildInterleavedShape(4800, 20, 1),
		"appends between builds":             buildInterleavedShape(100, 1, 40),
		"copies of an appended value": {
			func() []kv.Txn { return buildPuts("a/", 1, 100, 0) }, 1,
			func(int, *rand.Rand) kv.Txn {
				pair := []kv.Operation{{Kind: kv.OperationAppend, Key: "a/0"}, buildTransfer(kv.OperationCopyOverwriting, "a/", "b/")}
				return buildTxn(slices.Repeat(pair, 4000)...)
			},
		},
		"refused copy": {
			func() []kv.Txn { return buildPuts("a/", 90_000, kv.MaxInlineBytes, 0) }, 1,
			func(int, *rand.Rand) kv.Txn { return buildTxn(buildTransfer(kv.OperationCopy, "a/", "b/")) },
		},
		"range deletions": {
			func() []kv.Txn { return buildPuts("a/", 20_000, 0, 0) }, 400,
			func(_ int, random *rand.Rand) kv.Txn {
				start := 10_000 + random.IntN(9000)
				return buildTxn(kv.Operation{Kind: kv.OperationDeleteRange, Key: fmt.Sprint("a/", start), Value: fmt.Append(nil, "a/", start+99)})
			},
		},
		"prefix conditions":                  buildPrefixConditionShape(0),
		"prefix conditions on inline values": buildPrefixConditionShape(kv.MaxInlineBytes),
		"conditions after deletions of every length": {
			func() []kv.Txn {
				deletions := make([]kv.Operation, len(longName))
				for index := range deletions {
					deletions[index] = kv.Operation{Kind: kv.OperationDeleteRawPrefix, Key: strings.Repeat("x", index+1)}
				}
				return []kv.Txn{buildTxn(deletions...)}
			}, 1,
			func(int, *rand.Rand) kv.Txn {
				commit := buildTxn(kv.Operation{Kind: kv.OperationPut, Key: "k"})
				commit.Conditions = slices.Repeat([]kv.Condition{{Kind: kv.ConditionUnchangedSince, Key: longName}}, 20_000)
				return commit
			},
		},
		"revocations": {
			func() []kv.Txn {
				commits := slices.Repeat([]kv.Txn{buildTxn(kv.Operation{Kind: kv.OperationGrantLease, TTL: time.Hour})}, leaseCount)
				for index := range leaseCount {
					commits = append(commits, buildPuts(fmt.Sprint(index, longName), leaseKeyCount, 0, kv.LeaseID(index+1))...)
				}
				return commits
			}, leaseCount,
			func(index int, _ *rand.Rand) kv.Txn {
				return buildTxn(kv.Operation{Kind: kv.OperationRevokeLease, Lease: kv.LeaseID(index + 1)})
			},
		},
	}
	addScatteredShapes(shapes)
	return shapes
}

func addScatteredShapes(shapes map[string]amplifyingShape) {
	for name, buildOperation := range map[string]func(key string) kv.Operation{
		"puts with a TTL": func(key string) kv.Operation {
			return kv.Operation{Kind: kv.OperationPut, Key: key + ".", TTL: time.Second}
		},
		"puts if absent":  func(key string) kv.Operation { return kv.Operation{Kind: kv.OperationPutIfAbsent, Key: key} },
		"puts if present": func(key string) kv.Operation { return kv.Operation{Kind: kv.OperationPutIfPresent, Key: key} },
		"sequential puts": func(key string) kv.Operation { return kv.Operation{Kind: kv.OperationPutSequential, Key: key + "/"} },
		"adds":            func(key string) kv.Operation { return kv.Operation{Kind: kv.OperationAdd, Key: key + ".", Delta: 1} },
		"deletions": func(key string) kv.Operation {
			return kv.Operation{Kind: kv.OperationDelete, Key: key + "/a/b/c/d/e/f/g/h/i/j/k"}
		},
		"prefix deletions":     func(key string) kv.Operation { return kv.Operation{Kind: kv.OperationDeletePrefix, Key: key + "/"} },
		"raw prefix deletions": func(key string) kv.Operation { return kv.Operation{Kind: kv.OperationDeleteRawPrefix, Key: key + "9"} },
		"deep prefix deletions": func(key string) kv.Operation {
			return kv.Operation{Kind: kv.OperationDeletePrefix, Key: key + "/a/b/c/d/e/f/g/h/i/j/"}
		},
		"gathered puts": func(key string) kv.Operation {
			return kv.Operation{Kind: kv.OperationPutGathered, Key: kv.FormatGatherKey(kv.FormatGatherBarrier(key), 0)}
		},
	} {
		shapes[name] = buildScatteredShape(func(commit *kv.Txn, key string) { commit.Operations = append(commit.Operations, buildOperation(key)) })
	}
	value := make([]byte, kv.MaxInlineBytes-16)
	for name, buildCondition := range map[string]func(key string) kv.Condition{
		"version conditions": func(key string) kv.Condition {
			return kv.Condition{Kind: kv.ConditionVersionEquals, Key: key, Version: 1}
		},
		"value conditions": func(key string) kv.Condition {
			return kv.Condition{Kind: kv.ConditionValueEquals, Key: key, Value: value}
		},
		"absence conditions": func(key string) kv.Condition { return kv.Condition{Kind: kv.ConditionAbsent, Key: key + "."} },
		"unchanged conditions": func(key string) kv.Condition {
			return kv.Condition{Kind: kv.ConditionUnchangedSince, Key: key, Version: 1}
		},
	} {
		shapes[name] = buildScatteredShape(func(commit *kv.Txn, key string) { commit.Conditions = append(commit.Conditions, buildCondition(key)) })
	}
}
