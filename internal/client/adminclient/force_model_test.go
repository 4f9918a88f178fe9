package adminclient

import (
	"errors"
	"math/bits"
	"slices"
	"strings"
	"testing"

	"holloway.example/rootcast/internal/member/membership"
	"holloway.example/rootcast/internal/member/recovery/rejoin"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/node/config"
)

const modelNames = "abcdefg"

// modelRole is one of the letters v (voter), o (outgoing voter), s (spare) and l (learner), or 0 for an absent name.
// A command promotes a learner that the cluster file lists as a voter.
type modelRole = byte

type modelMembership struct {
	roles        [len(modelNames)]modelRole
	predecessors [len(modelNames)]byte // a name, or 0
}

// modelState is a store and its cluster file. Each command lists a member before the store has it, and may be interrupted before its last edit.
type modelState struct {
	modelMembership
	fileRoles [len(modelNames)]modelRole
	isDenied  [len(modelNames)]bool
	// wasRemoved is memberReport.wasRemoved.
	wasRemoved [len(modelNames)]bool
	// remainingCount bounds the additions, the removals, the refusals and the failures of voters beside a spare.
	remainingCount int
	// canAddLearners adds plain learners, and replacements of members without a vote.
	canAddLearners bool
	// refusalCount counts the replacements that the leader has refused after it had recorded them.
	refusalCount int
}

// removeMember mirrors membership.Set.RemoveMember.
func (s *modelState) removeMember(index int) {
	if successor := slices.Index(s.predecessors[:], modelNames[index]); successor >= 0 && s.roles[index] != 'v' {
		s.predecessors[successor] = 0
		if s.roles[index] == 's' {
			s.roles[successor] = 's'
		}
	}
	s.roles[index], s.predecessors[index] = 0, 0
}

// recordLostVotes mirrors the function of that name in package cli.
func (s *modelState) recordLostVotes() {
	for index, fileRole := range s.fileRoles {
		if s.roles[index] != 'v' && fileRole != 0 && fileRole != 'l' {
			s.wasRemoved[index] = true
		}
	}
}

// raiseFileRole gives role to a plain learner, and to its successor if that is one too.
func (s *modelState) raiseFileRole(index int, role modelRole) {
	s.fileRoles[index] = role
	if successor := slices.Index(s.predecessors[:], modelNames[index]); successor >= 0 && s.fileRoles[successor] == 'l' {
		s.fileRoles[successor] = role
	}
}

// listNextStates returns the results of each step of the leader, and of each command.
func (s modelState) listNextStates() (states []modelState) {
	addState := func(cost int, change func(next *modelState)) {
		if next := s; cost <= s.remainingCount {
			next.remainingCount -= cost
			change(&next)
			states = append(states, next)
		}
	}
	if outgoing := slices.Index(s.roles[:], 'o'); outgoing >= 0 {
		if successor := slices.Index(s.predecessors[:], modelNames[outgoing]); successor >= 0 && s.roles[successor] == 'v' {
			addState(0, func(next *modelState) { next.removeMember(outgoing) })
		} else {
			addState(0, func(next *modelState) { next.roles[outgoing] = 's' })
		}
		return states
	}
	for index, role := range s.roles {
		predecessor := slices.Index([]byte(modelNames), s.predecessors[index])
		switch {
		case role == 0 && s.fileRoles[index] != 0 && !s.wasRemoved[index]: // The operator repeats "member replace".
			addState(0, func(next *modelState) {
				next.fileRoles[index], next.isDenied[index], next.wasRemoved[index] = 0, true, true
			})
		case role == 'v' && s.wasRemoved[index] && !s.hasUnfinishedReplacement(): // The command that has added it again ends.
			addState(0, func(next *modelState) { next.recordLostVotes(); next.wasRemoved[index] = false })
		case role == 0 && (s.wasRemoved[index] || index == s.findUnusedName()):
			addState(1, func(next *modelState) { next.roles[index], next.fileRoles[index] = 'l', 'v' })
			addState(1, func(next *modelState) { next.roles[index], next.fileRoles[index] = 's', 's' })
			if s.canAddLearners {
				addState(1, func(next *modelState) { next.roles[index], next.fileRoles[index] = 'l', 'l' })
			}
		case role == 'l' && predecessor < 0 && s.fileRoles[index] == 'l': // "member add --spare", and an edit of the file before "member add".
			addState(0, func(next *modelState) { next.roles[index] = 's'; next.raiseFileRole(index, 's') })
			addState(0, func(next *modelState) { next.raiseFileRole(index, 'v') })
		case role == 'l' && (predecessor < 0 || s.roles[predecessor] == 0):
			addState(0, func(next *modelState) { next.roles[index], next.predecessors[index] = 'v', 0 })
		case predecessor >= 0 && s.roles[predecessor] == 'v':
			addState(0, func(next *modelState) { next.roles[index], next.roles[predecessor] = 'v', 'o' })
		case predecessor >= 0 && s.roles[predecessor] != 0:
			addState(0, func(next *modelState) { next.removeMember(predecessor) })
		}
		if predecessor >= 0 && role != 'v' && s.roles[predecessor] != 0 { // The successor has too little memory.
			addState(1, func(next *modelState) { next.predecessors[index] = 0; next.refusalCount++ })
		}
		// "member remove", with and without --deny.
		if role != 0 && (role != 'v' || s.countVotes(^uint(0)) > 1) {
			for _, shouldDeny := range []bool{false, true} {
				addState(1, func(next *modelState) {
					next.removeMember(index)
					if role != 'l' {
						next.recordLostVotes()
					}
					if next.wasRemoved[index] = true; shouldDeny {
						next.fileRoles[index], next.isDenied[index] = 0, true
					}
				})
			}
		}
		for old, oldRole := range s.roles {
			if oldRole == 0 || old == index || oldRole != 'v' && !s.canAddLearners || role != 'l' && role != 's' || predecessor >= 0 {
				continue
			}
			if s.predecessors[old] == 0 && !slices.Contains(s.predecessors[:], modelNames[old]) && !slices.Contains(s.predecessors[:], modelNames[index]) {
				addState(0, func(next *modelState) { // "member replace"
					if next.predecessors[index] = modelNames[old]; s.fileRoles[index] == 'l' {
						next.fileRoles[index] = s.fileRoles[old]
					}
				})
			}
			if role == 's' && oldRole == 'v' && s.countVotes(^uint(0)) >= 3 { // The voter fails.
				addState(1, func(next *modelState) { next.roles[index], next.roles[old] = 'v', 'o' })
			}
		}
	}
	return states
}

// hasUnfinishedReplacement reports whether the cluster file lists a member that is being replaced, or has been.
func (s modelState) hasUnfinishedReplacement() bool {
	for index, role := range s.roles {
		if s.predecessors[index] != 0 || role == 0 && s.fileRoles[index] != 0 && !s.wasRemoved[index] {
			return true
		}
	}
	return false
}

func (s modelState) findUnusedName() int {
	for index, role := range s.fileRoles {
		if role == 0 && !s.isDenied[index] {
			return index
		}
	}
	return -1
}

// countVotes counts the voters among the names whose bits are set in mask.
func (s modelState) countVotes(mask uint) (count int) {
	for index, role := range s.roles {
		if mask>>index&1 != 0 && (role == 'v' || role == 'o') {
			count++
		}
	}
	return count
}

// findLogHolders returns the mask of the members of past that can still answer. A denied machine cannot.
func (s modelState) findLogHolders(past modelState) (mask uint) {
	for index, role := range past.roles {
		if role != 0 && s.fileRoles[index] != 0 && s.isDenied[index] == past.isDenied[index] {
			mask |= 1 << index
		}
	}
	return mask
}

// buildReports returns the answers if the newest log of an answering member has the membership of s.
func (s modelState) buildReports(silentMask uint, silenceErr error) (reports []memberReport) {
	var members membership.Set
	for index, role := range s.roles {
		if role != 0 {
			members.List = append(members.List, membership.Member{
				Name: modelNames[index : index+1], RaftID: uint64(modelNames[index]), PredecessorID: uint64(s.predecessors[index]),
				IsVoter: role == 'v' || role == 'o', IsSpare: role == 's' || role == 'o',
			})
		}
	}
	rows := make([]kv.MemberStatus, len(members.List))
	for index, member := range members.List {
		rows[index] = buildRow(member.Name, kv.RoleRecovering, "1", 5)
		members.DescribeRole(member, &rows[index])
	}
	for index, role := range s.fileRoles {
		report := memberReport{
			Member: config.Member{Name: modelNames[index : index+1], IsLearner: role == 's' || role == 'l', IsSpare: role == 's'},
			rows:   rows, hasDenial: s.isDenied[index], wasRemoved: s.wasRemoved[index],
		}
		if silentMask>>index&1 != 0 {
			report.rows, report.err = nil, silenceErr
		}
		if role != 0 {
			reports = append(reports, report)
		}
	}
	return reports
}

// eraseMajorityOfLogs leaves the log to a minority of voterCount voters. No more can have missed a change, unless a disk was rolled back.
func eraseMajorityOfLogs(reports []memberReport, voterCount int) {
	holderCount := (voterCount - 1) / 2
	for index := range reports {
		if report := &reports[index]; report.findRow(report.Name).IsVoter {
			if holderCount--; holderCount < 0 {
				report.rows = nil
			}
		}
	}
}

// visitReachableStates calls visit for start and for every state that can follow it.
func visitReachableStates(start modelState, visit func(modelState)) {
	isVisited := map[modelState]bool{start: true}
	for queue := []modelState{start}; len(queue) > 0; queue = queue[1:] {
		visit(queue[0])
		for _, next := range queue[0].listNextStates() {
			if !isVisited[next] {
				isVisited[next], queue = true, append(queue, next)
			}
		}
	}
}

// TestForceRecoverRefusesBesideSilentMajority enumerates all histories, all ages of the newest log, and all smallest silent majorities.
func TestForceRecoverRefusesBesideSilentMajority(t *testing.T) {
	t.Parallel()
	type observation struct {
		state      modelState // with the log's membership
		silentMask uint
		hasRefusal bool
	}
	silenceErr := errors.New("connection refused")
	for roles, changeCount := range map[string]int{"v": 3, "vv": 3, "vvv": 3, "vvvv": 2, "vvvvv": 2, "vl": 2, "vvl": 2, "vvvl": 1} {
		t.Run(roles, func(t *testing.T) {
			t.Parallel()
			start, isChecked := modelState{remainingCount: changeCount, canAddLearners: strings.Contains(roles, "l")}, map[observation]bool{}
			copy(start.roles[:], roles)
			start.fileRoles = start.roles
			visitReachableStates(start, func(past modelState) {
				visitReachableStates(past, func(current modelState) {
					quorum, holderMask := current.countVotes(^uint(0))/2+1, current.findLogHolders(past)
					observed := modelState{modelMembership: past.modelMembership, fileRoles: current.fileRoles, isDenied: current.isDenied, wasRemoved: current.wasRemoved}
					for silentMask := range uint(1) << len(modelNames) {
						key := observation{observed, silentMask, current.refusalCount > past.refusalCount}
						if bits.OnesCount(silentMask) != quorum || current.countVotes(silentMask) != quorum || holderMask&^silentMask == 0 || isChecked[key] {
							continue
						}
						isChecked[key] = true
						reports := observed.buildReports(silentMask, silenceErr)
						if key.hasRefusal {
							eraseMajorityOfLogs(reports, past.countVotes(^uint(0)))
						}
						if findNewestLog(rejoin.Selection{}, reports).checkSilentMembers(reports) == nil {
							t.Fatalf("accepted with log %q, store %q, file %q, removals %v and silent mask %07b",
								past.modelMembership, current.modelMembership, current.fileRoles, current.wasRemoved, silentMask)
						}
					}
				})
			})
			t.Logf("checked %d cases", len(isChecked))
		})
	}
}
