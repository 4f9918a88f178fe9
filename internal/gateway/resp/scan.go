package resp

import (
	"math"
	"strconv"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/model/kv"
)

const (
	defaultScanCount = 256
	// scanKeyBytes covers a largest key in the page and in the reply, and maxScanPageBytes a largest page.
	scanKeyBytes     = 3 * client.MaxKeyBytes
	maxScanPageBytes = 1 << 20
)

func parseScanOptions(options [][]byte) (pattern glob, count int64, err error) {
	pattern, count = glob{{isStar: true}}, defaultScanCount
	for ; len(options) > 0 && err == nil; options = options[2:] {
		switch option := parseKeyword(options[0]); {
		case option == "MATCH" && len(options) > 1:
			if err = kv.CheckLimit("pattern size in bytes", len(options[1]), client.MaxKeyBytes); err == nil {
				pattern = parseGlob(options[1])
			}
		case option == "COUNT" && len(options) > 1:
			count, err = parseInteger("the count", options[1], 1, math.MaxInt64)
		default:
			return nil, 0, newOptionError(options[0], "[MATCH pattern] [COUNT count]")
		}
	}
	return pattern, count, err
}

func (c *connection) runScan(arguments [][]byte) error {
	id, err := parseInteger("the cursor", arguments[0], 0, maxCursorID)
	if err != nil {
		return err
	}
	pattern, count, err := parseScanOptions(arguments[1:])
	if err != nil {
		return err
	}
	startKey, err := c.gateway.cursors.findStartKey(c.user.uid, id)
	if err != nil {
		return err
	}
	if err := c.output.reservation.growTo(c.getContext(), callBytes+int(min(count, maxScanPageBytes/scanKeyBytes))*scanKeyBytes); err != nil {
		return err
	}
	page, err := c.user.session.ListKeyPage(c.getContext(), pattern.extractPrefix(), startKey, int(count), c.listReadOptions()...)
	if err != nil {
		return err
	}
	c.isEstablished = true
	nextID := c.gateway.cursors.advanceCursor(c.user.uid, id, page.Next)
	matches := page.Keys[:0]
	for _, key := range page.Keys {
		if pattern.matchKey(key) {
			matches = append(matches, key)
		}
	}
	c.output.appendArrayHeader(2)
	c.output.appendString(strconv.FormatInt(nextID, 10))
	c.output.appendArrayHeader(len(matches))
	for _, key := range matches {
		c.output.appendString(key)
	}
	return nil
}
