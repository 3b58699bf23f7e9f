package version

func init() {
	next := Current.GetDefinition(Current.GetRange().Max)
	next.RecordFormat++
	Current.History = append(Current.History, next)
}
