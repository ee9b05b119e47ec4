package seal

// windowWords lets 960 later datagrams overtake one.
const windowWords = 16

// replayWindow is the ring of bits of RFC 6479. Counters start at 1.
type replayWindow struct {
	Highest uint32
	Seen    [windowWords]uint64
}

// recordCounter reports whether counter is new. Its datagram must have been authenticated.
func (window *replayWindow) recordCounter(counter uint32) bool {
	word, highestWord := counter/64, window.Highest/64
	if counter > window.Highest {
		for cleared := range min(word-highestWord, windowWords) {
			window.Seen[(word-cleared)%windowWords] = 0
		}
		window.Highest = counter
	} else if highestWord-word >= windowWords {
		return false
	}
	bits, bit := &window.Seen[word%windowWords], uint64(1)<<(counter%64)
	isNew := *bits&bit == 0
	*bits |= bit
	return isNew
}
