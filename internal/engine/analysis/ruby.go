package analysis

import "golang.org/x/net/html/atom"

// rubyState follows the ruby elements of an HTML source for the filter strip_ruby.
type rubyState struct {
	// depth counts the open ruby elements.
	depth int
	// annotation is the outermost open rt, rp or rtc, which is a child of the ruby at annotationDepth. It is 0 in base text.
	annotation      atom.Atom
	annotationDepth int
}

// readTag reports whether the tag belongs to ruby markup, and so separates no words. Every end tag within a ruby is optional.
func (r *rubyState) readTag(element atom.Atom, isEnd bool) bool {
	isAnnotation := element == atom.Rt || element == atom.Rp || element == atom.Rtc
	switch {
	case element == atom.Ruby && !isEnd:
		r.depth++
	case r.depth == 0:
		return false
	case element == atom.Ruby:
		if r.depth--; r.depth < r.annotationDepth {
			r.annotation, r.annotationDepth = 0, 0
		}
	case !isAnnotation && element != atom.Rb:
		if getElementSeparator(element) != paragraphSeparator && element != atom.Td && element != atom.Li {
			return r.annotation != 0
		}
		// A ruby that was left open hides nothing beyond its block.
		*r = rubyState{}
		return false
	case r.annotation != 0 && r.depth > r.annotationDepth, r.annotation == atom.Rtc && element != atom.Rtc && element != atom.Rb:
	case isAnnotation && !isEnd:
		r.annotation, r.annotationDepth = element, r.depth
	default:
		r.annotation, r.annotationDepth = 0, 0
	}
	return true
}
