// Package timing holds the durations that one node's safety rule assumes of another node. Unlike those of package tuning, they cannot change alone.
package timing

import "time"

const (
	// FailoverDeadline is the promised time from the detection of a failure until no switch uses the attachment.
	FailoverDeadline = 500 * time.Millisecond
	// MoveDeadline is the promised time in which a record reaches every switch.
	MoveDeadline = time.Second
	// NetworkRecordDelay is the time in which a record of a network reaches a reachable node, or that node becomes unreachable. A forced call waits that long.
	NetworkRecordDelay = time.Second
	// MaxAnnouncementInterval is the longest time between a rack's repetitions of an announcement without an ack.
	MaxAnnouncementInterval = time.Second
	// MinTombstoneRetention is the least tombstone_retention, and so the shortest time in which a tombstone can be written and collected.
	MinTombstoneRetention = time.Second

	// PropagationTime is the time in which every switch learns that a link has changed, through BFD, damping and the feeds.
	PropagationTime = FailoverDeadline + MoveDeadline
	// DenialTime is how long a rack must have had a working link before the absence of an announcement denies an address.
	DenialTime = MaxAnnouncementInterval + FailoverDeadline
)
