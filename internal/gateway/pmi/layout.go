package pmi

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"holloway.example/rootcast/client"
)

// maxNodeRankCount bounds the processes of one launcher.
const maxNodeRankCount = 4096

var blockPattern = regexp.MustCompile(`^(\d{1,9})(?:\(x(\d{1,9})\))?$`)

// block is a run of nodes that have the same number of ranks.
type block struct{ nodeCount, ranksPerNode int }

// Layout assigns consecutive ranks to nodes.
type Layout struct {
	size, nodeCount int
	blocks          []block // adjacent blocks differ in ranksPerNode
}

// ParseLayout parses a list such as "8,8,4" or "8(x2),4", which must total size.
// A single number applies to as many nodes as size needs, and the last node gets the rest.
func ParseLayout(size int, ranksPerNode string) (Layout, error) {
	if size < 1 || size > client.MaxBarrierSize {
		return Layout{}, fmt.Errorf("the job's size is %d: expected 1 to %d ranks", size, client.MaxBarrierSize)
	}
	var layout Layout
	for item := range strings.SplitSeq(ranksPerNode, ",") {
		var rankCount, nodeCount int
		match := blockPattern.FindStringSubmatch(strings.TrimSpace(item))
		if match != nil {
			rankCount, _ = strconv.Atoi(match[1])
			nodeCount = 1
			if match[2] != "" {
				nodeCount, _ = strconv.Atoi(match[2])
			}
		}
		if rankCount < 1 || rankCount > maxNodeRankCount || nodeCount < 1 {
			return Layout{}, fmt.Errorf("ranks per node %.64q is invalid: expected 1 to %d, optionally repeated as in 8(x4)", item, maxNodeRankCount)
		}
		if item == ranksPerNode && match[2] == "" {
			layout.addNodes(size/rankCount, rankCount)
			nodeCount, rankCount = 1, size%rankCount
		}
		layout.addNodes(nodeCount, rankCount)
	}
	if layout.size != size {
		return Layout{}, fmt.Errorf("ranks per node %.64q total %d: expected the job's size, %d", ranksPerNode, layout.size, size)
	}
	return layout, nil
}

func (l *Layout) addNodes(nodeCount, ranksPerNode int) {
	if nodeCount == 0 || ranksPerNode == 0 {
		return
	}
	if last := len(l.blocks) - 1; last >= 0 && l.blocks[last].ranksPerNode == ranksPerNode {
		l.blocks[last].nodeCount += nodeCount
	} else {
		l.blocks = append(l.blocks, block{nodeCount, ranksPerNode})
	}
	l.size, l.nodeCount = l.size+nodeCount*ranksPerNode, l.nodeCount+nodeCount
}

// findRanks returns the ranks of a node.
func (l *Layout) findRanks(nodeIndex int) (firstRank, rankCount int, err error) {
	remaining := nodeIndex
	for _, b := range l.blocks {
		if 0 <= remaining && remaining < b.nodeCount {
			return firstRank + remaining*b.ranksPerNode, b.ranksPerNode, nil
		}
		firstRank, remaining = firstRank+b.nodeCount*b.ranksPerNode, remaining-b.nodeCount
	}
	return 0, 0, fmt.Errorf("the node index is %d: expected 0 to %d", nodeIndex, l.nodeCount-1)
}

// formatMapping returns the layout in the syntax of PMI_process_mapping.
func (l *Layout) formatMapping() string {
	mapping, firstNode := []byte("(vector"), 0
	for _, b := range l.blocks {
		mapping = fmt.Appendf(mapping, ",(%d,%d,%d)", firstNode, b.nodeCount, b.ranksPerNode)
		firstNode += b.nodeCount
	}
	return string(mapping) + ")"
}

// findNode returns the index of a rank's node.
func (l *Layout) findNode(rank int) (nodeIndex int, isFound bool) {
	for _, b := range l.blocks {
		if 0 <= rank && rank < b.nodeCount*b.ranksPerNode {
			return nodeIndex + rank/b.ranksPerNode, true
		}
		nodeIndex, rank = nodeIndex+b.nodeCount, rank-b.nodeCount*b.ranksPerNode
	}
	return 0, false
}

// formatPMIxMaps returns the inputs of PMIx_generate_regex and PMIx_generate_ppn, such as "a,b" and "0,1;2".
// The other nodes are named by index: ranks connect to the addresses that they exchange, and launchers may share a host.
func (l *Layout) formatPMIxMaps(ownNodeIndex int, hostName string) (nodeMap, processMap string) {
	var nodeNames, rankLists []string
	rank := 0
	for _, b := range l.blocks {
		for range b.nodeCount {
			ranks := make([]string, b.ranksPerNode)
			for index := range ranks {
				ranks[index] = strconv.Itoa(rank)
				rank++
			}
			nodeNames = append(nodeNames, "rootcast-node-"+strconv.Itoa(len(nodeNames)))
			rankLists = append(rankLists, strings.Join(ranks, ","))
		}
	}
	if index := slices.Index(nodeNames, hostName); index >= 0 {
		nodeNames[index] += "-remote"
	}
	nodeNames[ownNodeIndex] = hostName
	return strings.Join(nodeNames, ","), strings.Join(rankLists, ";")
}
