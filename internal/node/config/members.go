package config

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

var (
	// memberTablePattern matches a table up to its last key. The comments and blank lines after that belong to the next table.
	memberTablePattern = regexp.MustCompile(`(?im)^[ \t]*\[\[[ \t]*members[ \t]*\]\].*\n(?:(?:[ \t]*(?:#.*)?\r?\n)*[ \t]*[\w"'].*\n)*`)
	roleLinePattern    = regexp.MustCompile(`(?im)^[ \t]*["']?(?:learner|spare)["']?[ \t]*=.*\n`)
)

// EditMembers atomically replaces the members of the cluster file at path by what edit makes of them, and keeps all its other text.
// Those that the file already lists must keep their order and addresses, and precede the others. edit may run more than once.
func EditMembers(path string, edit func([]Member) ([]Member, error)) error {
	return editFile(path, func(contents []byte) ([]byte, error) {
		previous, err := Parse(contents)
		if err != nil {
			return nil, err
		}
		members, err := edit(slices.Clone(previous.Members))
		if err != nil || slices.Equal(previous.Members, members) {
			return contents, err
		}
		text, hasTables := editMemberTables(string(contents), previous.Members, members)
		edited, err := Parse([]byte(text))
		switch {
		case hasTables && err != nil:
			return nil, fmt.Errorf("cluster file %q: %w", path, err)
		case !hasTables || !slices.Equal(edited.Members, members):
			return nil, fmt.Errorf("cannot edit the members of cluster file %q: expected one [[members]] table for each", path)
		}
		return []byte(text), nil
	})
}

func editMemberTables(text string, previous, members []Member) (edited string, hasTables bool) {
	newline := "\n"
	if strings.Contains(text, "\r\n") {
		newline = "\r\n"
	}
	if !strings.HasSuffix(text, "\n") {
		text += newline
	}
	tables := memberTablePattern.FindAllStringIndex(text, -1)
	if len(tables) != len(previous) {
		return text, false
	}
	var output strings.Builder
	offset := 0
	for index, bounds := range tables {
		gap, table := text[offset:bounds[0]], text[bounds[0]:bounds[1]]
		offset = bounds[1]
		switch {
		case len(members) == 0 || members[0].Name != previous[index].Name:
			if strings.HasSuffix(text[:bounds[0]], newline+newline) {
				gap = strings.TrimSuffix(gap, newline)
			}
			output.WriteString(gap)
			continue
		case members[0] != previous[index]:
			table = roleLinePattern.ReplaceAllLiteralString(table, "") + members[0].formatRole(newline)
		}
		output.WriteString(gap + table)
		members = members[1:]
	}
	for _, added := range members {
		fmt.Fprintf(&output, "%[1]s[[members]]%[1]sname = %[2]q%[1]saddress = %[3]q%[1]s%[4]s", newline, added.Name, added.Address, added.formatRole(newline))
	}
	return output.String() + text[offset:], true
}

func (m Member) formatRole(newline string) string {
	switch {
	case m.IsSpare:
		return "spare = true" + newline
	case m.IsLearner:
		return "learner = true" + newline
	}
	return ""
}
