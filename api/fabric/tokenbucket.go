package fabric

import "time"

// TokenBucket is the instant at which the bucket is full again. The zero value is full. Any other
// value stands for a number of tokens only at the rate with which they were taken.
type TokenBucket Instant

// Take returns the bucket without one token, and whether it had one. rate is in tokens per second.
func (bucket TokenBucket) Take(now Instant, rate, burst int) (TokenBucket, bool) {
	interval := time.Second / time.Duration(rate)
	fullAt := max(Instant(bucket), now).Add(interval)
	return TokenBucket(fullAt), fullAt.Sub(now) <= time.Duration(burst)*interval
}
