package packet

import "bilvane.example/evpn/api/fabric"

// NewVacancyQuery returns the query whether the address with key is in no rack. A switch answers only if that is so.
func NewVacancyQuery(key fabric.Key) Announcement {
	return Announcement{Key: key, IsQuery: true, IsDeleted: true}
}

// IsVacancyQuery reports whether announcement is a result of NewVacancyQuery.
func (announcement *Announcement) IsVacancyQuery() bool {
	return *announcement == NewVacancyQuery(announcement.Key)
}

// NewVacancy returns the answer to NewVacancyQuery. It names no version.
func NewVacancy(key fabric.Key) Ack { return Ack{Key: key, IsDeleted: true} }

// IsVacancy reports whether ack is a result of NewVacancy.
func (ack *Ack) IsVacancy() bool { return *ack == NewVacancy(ack.Key) }
