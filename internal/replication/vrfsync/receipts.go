package vrfsync

import (
	"bilvane.example/evpn/internal/codec/wire"
	"bilvane.example/evpn/internal/core/vrf"
)

// MakeReceipt returns the digests of the buckets of records.
func MakeReceipt(table *vrf.Table, records []*vrf.Record) *wire.NetworkReceipt {
	var buckets bucketSet
	for _, record := range records {
		buckets.add(record.GetBucket())
	}
	receipt := new(wire.NetworkReceipt)
	for !buckets.isEmpty() {
		bucket := buckets.takeFirst()
		receipt.Digests = append(receipt.Digests, wire.BucketDigest{Bucket: uint8(bucket), Digest: table.GetDigests()[bucket]})
	}
	return receipt
}

// SendReceipt sends receipt if the peer is answering this end's digests, so that it omits the buckets which others have sent.
func (peer *Peer) SendReceipt(transport Transport, receipt *wire.NetworkReceipt, window int) {
	if peer.isAnswerAwaited && len(receipt.Digests) > 0 && transport.GetBacklog() < window {
		transport.Send(receipt)
	}
}

// SkipRecords notes that the peer is not sent records, until a call of RepairSkipped.
func (peer *Peer) SkipRecords(records []*vrf.Record) {
	for _, record := range records {
		peer.skipped.add(record.GetBucket())
	}
}

// RepairSkipped asks for the receipt at which the skipped buckets that differ become unsent.
func (peer *Peer) RepairSkipped(transport Transport) {
	if !peer.skipped.isEmpty() && !peer.isReceiptAwaited {
		peer.isReceiptAwaited = true
		transport.Send(&wire.NetworkReceiptRequest{})
	}
}

// MakeCompleteReceipt returns the answer to a wire.NetworkReceiptRequest.
func MakeCompleteReceipt(table *vrf.Table) *wire.NetworkReceipt {
	receipt := &wire.NetworkReceipt{IsComplete: true}
	for bucket, digest := range table.GetDigests() {
		receipt.Digests = append(receipt.Digests, wire.BucketDigest{Bucket: uint8(bucket), Digest: digest})
	}
	return receipt
}

// ReceiveReceipt cancels the transfer of each bucket that equals the peer's.
func (peer *Peer) ReceiveReceipt(table *vrf.Table, receipt *wire.NetworkReceipt) {
	for _, stated := range receipt.Digests {
		if bucket := int(stated.Bucket); !table.IsEmpty() && table.GetDigests()[bucket] == stated.Digest {
			peer.unsent.remove(bucket)
			peer.unsentDefinitions.remove(bucket)
			peer.skipped.remove(bucket)
		}
	}
	peer.isReceiptAwaited = peer.isReceiptAwaited && !receipt.IsComplete
	for receipt.IsComplete && !peer.skipped.isEmpty() {
		peer.unsent.add(peer.skipped.takeFirst())
	}
}
