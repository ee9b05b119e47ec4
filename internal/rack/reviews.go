package rack

import (
	"bytes"
	"slices"
	"time"

	"bilvane.example/evpn/api/fabric"
)

// A frame between two guests of a rack must not depend on a switch. So the rack keeps each frame that awaits its return,
// and has it reviewed again if its link fails. A switch also withholds frames, so the failure alone delivers none.

const (
	// reviewLifetime is the interval after which a guest repeats a request by itself.
	reviewLifetime = time.Second
	maxOpenReviews = 256
)

type openReview struct {
	vni   fabric.VNI
	frame []byte
	// expiresAt is fabric.Never while the link is down.
	expiresAt fabric.Instant
	// isRepeated means that the link has failed, so its late return of frame would be a duplicate.
	isRepeated bool
}

// reviewQueue holds the frames that one link has not returned, oldest first.
type reviewQueue []openReview

// add copies frame.
func (queue *reviewQueue) add(now fabric.Instant, vni fabric.VNI, frame []byte) {
	if queue.removeExpired(now); len(*queue) == maxOpenReviews {
		*queue = slices.Delete(*queue, 0, 1)
	}
	*queue = append(*queue, openReview{vni: vni, frame: slices.Clone(frame), expiresAt: now.Add(reviewLifetime)})
}

func (queue *reviewQueue) removeExpired(now fabric.Instant) {
	*queue = slices.DeleteFunc(*queue, func(review openReview) bool { return review.expiresAt <= now })
}

// recordReturn removes frame, and reports whether it has been repeated. Among equal frames, it prefers one that has not.
func (queue *reviewQueue) recordReturn(now fabric.Instant, vni fabric.VNI, frame []byte) (isDuplicate bool) {
	queue.removeExpired(now)
	for _, isRepeated := range [...]bool{false, true} {
		if index := slices.IndexFunc(*queue, func(review openReview) bool {
			return review.isRepeated == isRepeated && review.vni == vni && bytes.Equal(review.frame, frame)
		}); index >= 0 {
			*queue = slices.Delete(*queue, index, index+1)
			return isRepeated
		}
	}
	return false
}

// recordLinkChange follows the failure or the return of the link, and returns the frames to repeat.
func (queue *reviewQueue) recordLinkChange(now fabric.Instant, isUp bool) (lost []openReview) {
	queue.removeExpired(now)
	for index := range *queue {
		review := &(*queue)[index]
		if !review.isRepeated {
			lost = append(lost, *review)
		}
		if review.isRepeated, review.expiresAt = true, fabric.Never; isUp {
			review.expiresAt = now.Add(reviewLifetime)
		}
	}
	return lost
}
