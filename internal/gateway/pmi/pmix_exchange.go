package pmi

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"holloway.example/rootcast/client"
)

// wholeJobGroup is the group name of a fence of all ranks.
const wholeJobGroup = "all"

// errRankNotFound goes to the rank that asked, and does not fail the job.
var errRankNotFound = errors.New("the rank is not in the job, or has no data")

// fence is one PMIx_Fence, which all of its ranks on this node have entered.
type fence struct {
	// groupName identifies the set of ranks. Every node sees the fences of one set in the same order, which sequence counts.
	groupName string
	sequence  uint64
	// nodeIndexes is sorted, and empty for wholeJobGroup.
	nodeIndexes []int
	// data is empty, on every node, if the fence collects none.
	data []byte
}

func (s *pmixServer) startFence(request messageHeader, payload []byte) error {
	if request.Argument < 0 || int(request.Argument) > len(payload)/rankBytes {
		return describeUnexpectedMessage(request)
	}
	ranks := make([]uint32, request.Argument)
	byteCount, _ := binary.Decode(payload, binary.NativeEndian, ranks)
	slices.Sort(ranks)
	f := fence{groupName: wholeJobGroup, data: payload[byteCount:]}
	if len(ranks) > 0 {
		f.groupName = fmt.Sprintf("%016x", xxh3.HashString(fmt.Sprint(ranks)))
	}
	for _, rank := range ranks {
		nodeIndex, isFound := s.Layout.findNode(int(rank))
		if !isFound {
			go s.sendReply(request, nil, errRankNotFound)
			return nil
		}
		f.nodeIndexes = append(f.nodeIndexes, nodeIndex)
	}
	f.nodeIndexes, f.sequence = slices.Compact(f.nodeIndexes), s.fenceCounts[f.groupName]
	s.fenceCounts[f.groupName]++
	// The data of a single node is never stale. A refused program must not pass its fence.
	if err := s.modex.checkCollection(s.modex.recordFence(len(f.data) > 0 && s.Layout.nodeCount > 1)); err != nil {
		s.refusePrograms(err)
		return nil
	}
	go func() {
		data, err := s.runFence(f)
		s.sendReply(request, data, err)
	}()
	return nil
}

// runFence returns the concatenated data of the fence's nodes.
func (s *pmixServer) runFence(f fence) (data []byte, err error) {
	if len(f.data) == 0 {
		return nil, s.waitForFence(f)
	}
	prefix := fmt.Sprintf("fence/%s/%d/", f.groupName, f.sequence)
	if err := s.waitForFence(f, s.newPutOperation(fmt.Sprint(prefix, s.NodeIndex), f.data)); err != nil {
		return nil, err
	}
	ctx, cancel := s.newRequestContext()
	defer cancel()
	for entry, err := range s.session.List(ctx, s.formatName(prefix)) {
		if err != nil {
			return nil, fmt.Errorf("list the PMIx data under %q: %w", s.formatName(prefix), err)
		}
		data = append(data, entry.Value...)
	}
	return data, nil
}

func (s *pmixServer) waitForFence(f fence, puts ...client.Operation) error {
	if f.groupName == wholeJobGroup {
		defer s.epoch.Add(1)
		return s.enterBarrier(rankEvent{rank: s.firstRank, rankCount: s.rankCount, mayBeLate: len(f.data) == 0, puts: puts})
	}
	_, err := s.session.Fence(s.job, s.formatName("fence/"+f.groupName), slices.Index(f.nodeIndexes, s.NodeIndex), len(f.nodeIndexes), puts...)
	return err
}

// rankDataFormat makes a name from an epoch and a rank. All nodes that ask in one epoch share the key,
// which has at least what the rank committed before the last fence of the whole job.
const rankDataFormat = "rank/%d/%d"

func formatRequestPrefix(nodeIndex int) string { return fmt.Sprintf("request/%d/", nodeIndex) }

// fetchRankData is the direct modex of PMIx: it gets the data of a remote rank that no fence has collected.
func (s *pmixServer) fetchRankData(namespace string, rank int) ([]byte, error) {
	nodeIndex, isFound := s.Layout.findNode(rank)
	if !isFound || namespace != s.formatNamespace() {
		return nil, errRankNotFound
	}
	ctx, cancel := s.newRequestContext()
	defer cancel()
	s.modex.recordFetch()
	name := fmt.Sprintf(rankDataFormat, s.epoch.Load(), rank)
	entry, err := s.session.Get(ctx, s.formatName(name))
	if errors.Is(err, client.ErrNotFound) {
		if err = s.commitOperations(s.newPutOperation(formatRequestPrefix(nodeIndex)+name, nil)); err == nil {
			entry, err = s.session.WaitForKey(ctx, s.formatName(name))
		}
	}
	if err != nil {
		return nil, fmt.Errorf("get the PMIx data of rank %d from node %d: %w", rank, nodeIndex, err)
	}
	if len(entry.Value) == 0 {
		return nil, errRankNotFound
	}
	return entry.Value, nil
}

// watchDataRequests asks the helper for the data that other nodes request, until the job ends.
func (s *pmixServer) watchDataRequests() error {
	prefix := s.formatName(formatRequestPrefix(s.NodeIndex))
	for batch, err := range s.session.Watch(s.job, client.WatchPrefix(prefix)) {
		if err != nil {
			return fmt.Errorf("watch prefix %q: %w", prefix, err)
		}
		for _, entry := range batch.Entries {
			request := messageHeader{Kind: messageExport}
			if _, err := fmt.Sscanf(strings.TrimPrefix(entry.Key, prefix), rankDataFormat, &request.ID, &request.Rank); err == nil && entry.Found {
				s.helper.sendMessage(request, nil)
			}
		}
	}
	return s.job.Err()
}

func (s *pmixServer) publishRankData(header messageHeader, data []byte) {
	name := fmt.Sprintf(rankDataFormat, header.ID, header.Rank)
	deleteRequest := client.DeleteOperation(s.formatName(formatRequestPrefix(s.NodeIndex) + name))
	if err := s.commitOperations(s.newPutOperation(name, data), deleteRequest); err != nil {
		s.fail(fmt.Errorf("commit the PMIx data of rank %d: %w", header.Rank, err))
	}
}
