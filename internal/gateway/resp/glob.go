package resp

import "math/bits"

// glob is a pattern of SCAN MATCH. It matches bytes, and its star also matches "/", unlike path.Match.
type glob []globElement

// globElement is a star, or matches one byte of a set.
type globElement struct {
	isStar bool
	set    [4]uint64
}

func (e *globElement) addRange(first, last byte) {
	for member := int(min(first, last)); member <= int(max(first, last)); member++ {
		e.set[member/64] |= 1 << (member % 64)
	}
}

func (e *globElement) containsByte(member byte) bool { return e.set[member/64]>>(member%64)&1 == 1 }

// takeLiteral returns the first byte of text, which a backslash may escape, and the rest.
func takeLiteral(text []byte) (byte, []byte) {
	if text[0] == '\\' && len(text) > 1 {
		return text[1], text[2:]
	}
	return text[0], text[1:]
}

// parseGlob accepts any pattern, as Redis does.
func parseGlob(pattern []byte) glob {
	var elements glob
	for text := pattern; len(text) > 0; {
		var element globElement
		switch text[0] {
		case '*':
			element.isStar, text = true, text[1:]
		case '?':
			element.addRange(0, 255)
			text = text[1:]
		case '[':
			text = element.parseClass(text[1:])
		default:
			var literal byte
			literal, text = takeLiteral(text)
			element.addRange(literal, literal)
		}
		elements = append(elements, element)
	}
	return elements
}

// parseClass returns the text after the class, which ends with "]" or with the pattern.
// As in Redis, neither end of a range can be escaped, and its last byte may be "]".
func (e *globElement) parseClass(text []byte) []byte {
	isNegated := len(text) > 0 && text[0] == '^'
	if isNegated {
		text = text[1:]
	}
	for len(text) > 0 && text[0] != ']' {
		if len(text) > 2 && text[0] != '\\' && text[1] == '-' {
			e.addRange(text[0], text[2])
			text = text[3:]
			continue
		}
		var literal byte
		literal, text = takeLiteral(text)
		e.addRange(literal, literal)
	}
	for index := 0; isNegated && index < len(e.set); index++ {
		e.set[index] = ^e.set[index]
	}
	return text[min(len(text), 1):]
}

// extractPrefix returns the bytes that every matching key starts with.
func (g glob) extractPrefix() string {
	var prefix []byte
	for _, element := range g {
		memberCount, member := 0, 0
		for index, word := range element.set {
			memberCount += bits.OnesCount64(word)
			if word != 0 {
				member = 64*index + bits.TrailingZeros64(word)
			}
		}
		if memberCount != 1 {
			break
		}
		prefix = append(prefix, byte(member))
	}
	return string(prefix)
}

// matchKey backtracks only to the last star, so it takes at most len(g)*len(key) steps.
func (g glob) matchKey(key string) bool {
	index, starIndex, starOffset := 0, -1, 0
	for offset := 0; offset < len(key); {
		switch {
		case index < len(g) && g[index].isStar:
			starIndex, starOffset = index, offset
			index++
		case index < len(g) && g[index].containsByte(key[offset]):
			index, offset = index+1, offset+1
		case starIndex >= 0:
			starOffset++
			index, offset = starIndex+1, starOffset
		default:
			return false
		}
	}
	for index < len(g) && g[index].isStar {
		index++
	}
	return index == len(g)
}
