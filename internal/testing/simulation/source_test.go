package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/genswitch/genswitch/client"
)

const mistakenVersion = 1767225600000

// Each title has "ticket" and one of topics, and so does each section, without "ticket".
var topics = []string{"printer", "refund"}

func drawElement[Element any](random *rand.Rand, elements ...Element) Element {
	return elements[random.IntN(len(elements))]
}

// sourceSystem produces the correct and the mistaken lines of one organization.
type sourceSystem struct {
	org    string
	random *rand.Rand
	// sectionRandom draws the sections, so that they change no other choice. It is nil for a source without any.
	sectionRandom *rand.Rand
	// state has correctLines, applied once and in order.
	state                      orgModel
	correctLines, mistakeLines []client.Operation
	delayedLines               []client.Operation
}

func newSourceSystem(org string, random, sectionRandom *rand.Rand) *sourceSystem {
	s := &sourceSystem{org: org, random: random, sectionRandom: sectionRandom, state: newOrgModel()}
	for _, name := range listRegisterNames() {
		s.changeRegister(name)
	}
	return s
}

func (s *sourceSystem) drawACL(version int64) *client.ACL {
	return &client.ACL{
		Version: version,
		Allow:   drawElement(s.random, [][]string{nil, {"everyone"}, {"everyone"}, {"group:staff"}, {"group:agents", "user:bob"}, {"user:ann"}}...),
		Deny:    drawElement(s.random, [][]string{nil, nil, nil, {"group:agents"}, {"group:staff"}}...),
		Sections: drawSections(s.sectionRandom, func() client.SectionACL {
			return client.SectionACL{
				Allow: drawElement(s.sectionRandom, [][]string{{"everyone"}, {"group:staff"}, {"group:agents"}, {"user:bob"}}...),
				Deny:  drawElement(s.sectionRandom, [][]string{nil, nil, {"group:agents"}}...),
			}
		}),
	}
}

func drawSections[Value any](random *rand.Rand, drawValue func() Value) map[string]Value {
	sections := map[string]Value{}
	for _, name := range sectionNames {
		if random != nil && random.IntN(3) > 0 {
			sections[name] = drawValue()
		}
	}
	return sections
}

// drawLine returns a write of the register name. getVersion maps the current version of a register to that of the write.
func (s *sourceSystem) drawLine(name client.Register, getVersion func(current int64) int64) client.Operation {
	line := client.Operation{Org: s.org, ID: name.ID, Group: name.Group, Principal: name.Principal, Version: getVersion(s.state[name].getAttributes().version)}
	attributes := client.Attributes{"status": fmt.Sprint("s", s.random.IntN(1000))}
	switch choice := s.random.IntN(10); {
	case name.Kind == client.RegisterMembership:
		line.Op = drawElement(s.random, client.OpAddMember, client.OpRemoveMember)
	case name.Kind == client.RegisterACL:
		acl := s.drawACL(line.Version)
		line = buildACLLine(s.org, name.ID, acl)
		line.AwaitedVersion = drawElement(s.random, 0, s.state[getContentName(name.ID)].version)
	case choice == 0:
		line.Op = client.OpDelete
	case choice <= 4 && s.state[name].isPresent:
		line.Op, line.Attributes = client.OpSetAttributes, attributes
	default:
		line.Op, line.Attributes, line.Title = client.OpPut, attributes, fmt.Sprintf("ticket %s %d", drawElement(s.random, topics...), s.random.IntN(1000))
		line.Sections.Texts = drawSections(s.sectionRandom, func() string {
			return fmt.Sprint(drawElement(s.sectionRandom, topics...), " ", s.sectionRandom.IntN(1000))
		})
		if choice >= 7 {
			line.ACL = s.drawACL(getVersion(s.state[getACLName(name.ID)].version))
		}
	}
	return line
}

func (s *sourceSystem) changeRegister(name client.Register) client.Operation {
	line := s.drawLine(name, func(current int64) int64 { return current + 1 })
	s.state.writeLine(line)
	s.correctLines = append(s.correctLines, line)
	return line
}

// drawMistake reuses a version, takes one that the source will soon reach, or takes a timestamp.
func (s *sourceSystem) drawMistake(name client.Register) client.Operation {
	line := s.drawLine(name, func(current int64) int64 {
		return drawElement(s.random, current, current+2, current+4, mistakenVersion, mistakenVersion+1)
	})
	s.mistakeLines = append(s.mistakeLines, line)
	return line
}

// drawRequest returns new, delayed, repeated and mistaken lines.
func (s *sourceSystem) drawRequest() (lines []client.Operation) {
	for lineCount := 1 + s.random.IntN(5); len(lines) < lineCount; {
		name := drawElement(s.random, listRegisterNames()...)
		if s.random.IntN(4) == 0 {
			name = getContentName(drawElement(s.random, documentIDs...))
		}
		switch choice := s.random.IntN(16); {
		case choice == 0:
			lines = append(lines, s.drawMistake(name))
		case choice == 1 && len(s.mistakeLines) > 0:
			lines = append(lines, drawElement(s.random, s.mistakeLines...))
		case choice <= 5:
			lines = append(lines, drawElement(s.random, s.correctLines[max(0, len(s.correctLines)-12):]...))
		case choice <= 7 && len(s.delayedLines) > 0:
			lines, s.delayedLines = append(lines, s.delayedLines[0]), s.delayedLines[1:]
		case choice <= 8:
			s.delayedLines = append(s.delayedLines, s.changeRegister(name))
		default:
			lines = append(lines, s.changeRegister(name))
		}
	}
	return lines
}

func writesRegister(line client.Operation, name client.Register) bool {
	return getRegisterName(line) == name || line.ACL != nil && getACLName(line.ID) == name
}

// readRegister returns the line that completes a repair of name.
func (s *sourceSystem) readRegister(name client.Register) (current client.Operation) {
	for _, line := range s.correctLines {
		switch {
		case !writesRegister(line, name):
		case line.Op == client.OpSetAttributes:
			current.Version, current.Attributes = line.Version, line.Attributes
		case getRegisterName(line) == name:
			current = line
			current.ACL = nil
		default:
			current = buildACLLine(s.org, line.ID, line.ACL)
		}
	}
	return current
}

func (s *sourceSystem) hasMistake(name client.Register) bool {
	return slices.ContainsFunc(s.mistakeLines, func(line client.Operation) bool { return writesRegister(line, name) })
}
