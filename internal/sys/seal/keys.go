package seal

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"

	"bilvane.example/evpn/api/fabric"
	"bilvane.example/evpn/internal/config"
)

// Secret is that of all switches and reflectors, or one that DeriveRackSecret has made from it.
type Secret [sha256.Size]byte

// Secrets holds the secrets of one node.
type Secrets map[config.SecretID]Secret

// expand is HKDF-Expand (RFC 5869) for one block. A secret is uniformly random, so it needs no extraction.
func (secret *Secret) expand(label string, context ...[]byte) Secret {
	hash := hmac.New(sha256.New, secret[:])
	hash.Write([]byte("evpn seal 1 " + label + "\x00"))
	for _, part := range context {
		hash.Write(part)
	}
	hash.Write([]byte{1})
	return Secret(hash.Sum(nil))
}

// DeriveRackSecret returns the secret of the rack processes that listen at ip.
func (secret *Secret) DeriveRackSecret(ip fabric.IPv4) Secret {
	return secret.expand("rack", binary.BigEndian.AppendUint32(nil, uint32(ip)))
}

func encodeEndpoints(initiator, responder fabric.Endpoint) (encoded []byte) {
	for _, endpoint := range []fabric.Endpoint{initiator, responder} {
		encoded = binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint32(encoded, uint32(endpoint.IP)), endpoint.Port)
	}
	return encoded
}

// key is an AES-128 key for one direction of one session.
type key [16]byte

func (k *key) newCipher() cipher.AEAD {
	block, err := aes.NewCipher(k[:])
	if err != nil {
		panic(err)
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		panic(err)
	}
	return aead
}
