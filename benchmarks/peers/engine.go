package main

import (
	"bufio"
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/genswitch/genswitch/internal/testing/corpus"
)

const (
	bytesPerMegabyte = 1e6
	// indexThreadCount threads index on each side. One would make Lucene's run take minutes.
	indexThreadCount = 4
	// minQueryCPUTime is the least for which each type of query is measured, in whole passes.
	minQueryCPUTime = 2 * time.Second
)

//go:embed LuceneBenchmark.java
var luceneSource []byte

var queryTypes = []string{"or", "and", "phrase", "prefix"}

// engineQuery asks for the top 10 of one organization.
type engineQuery struct {
	Type  string `json:"type"`
	Org   string `json:"org"`
	Words string `json:"words"`
}

// engineRun is one side of a comparison of the libraries, in this process or in one JVM.
type engineRun struct {
	commonFlags
	synthetic  corpus.Config
	queryCount int // of each type; 0 measures indexing

	source    corpus.Source
	queries   []engineQuery
	directory string
}

func newIndexEngineCommand() *cobra.Command {
	return new(engineRun).newCommand("index-engine", "MB per CPU-second of the index engine alone, or of Lucene")
}

func newQueryEngineCommand() *cobra.Command {
	r := new(engineRun)
	command := r.newCommand("query-engine", "Queries per CPU-second of the query engine alone, or of Lucene sorted by organization")
	command.Flags().IntVar(&r.queryCount, "queries", 10_000, "number of queries of each type")
	return command
}

func (r *engineRun) newCommand(name, summary string) *cobra.Command {
	command := newComparisonCommand(name, summary, &r.commonFlags, r.measure)
	flags := command.Flags()
	flags.IntVar(&r.synthetic.DocumentCount, "documents", 50_000, "number of synthetic documents")
	flags.IntVar(&r.synthetic.OrgCount, "orgs", corpus.DefaultOrgCount, "number of synthetic organizations")
	flags.IntVar(&r.synthetic.MeanBytes, "mean-bytes", corpus.DefaultMeanBytes, "mean size of a synthetic body")
	return command
}

func (r *engineRun) measure(ctx context.Context, isPeer bool) (_ string, err error) {
	r.synthetic.Seed = r.seed
	if r.corpusPath == "" {
		r.source = corpus.NewSynthetic(r.synthetic)
	} else if r.source, err = corpus.OpenFile(r.corpusPath); err != nil {
		return "", err
	}
	if r.queries, err = drawQueries(r.source, r.seed, r.queryCount); err != nil {
		return "", err
	}
	if r.directory, err = os.MkdirTemp("", "peers-"); err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(r.directory)) }()
	if isPeer {
		return r.measureLucene(ctx)
	}
	return r.measureGenswitch(ctx)
}

// drawQueries draws count queries of each type, each from a random document and for its
// organization: one to four distinct words, or two to four consecutive ones. Stop words are kept.
func drawQueries(source corpus.Source, seed uint64, count int) ([]engineQuery, error) {
	const maxDrawsPerQuery = 1000
	isNotWord := func(word string) bool {
		return strings.ContainsFunc(word, func(r rune) bool { return r < 'a' || r > 'z' })
	}
	random := rand.New(rand.NewPCG(seed, 0))
	var queries []engineQuery
	for drawCount := 0; len(queries) < count*len(queryTypes); drawCount++ {
		if drawCount > maxDrawsPerQuery*(len(queries)+1) {
			return nil, fmt.Errorf("%d draws gave %d queries: the corpus has too few words of ASCII letters", drawCount, len(queries))
		}
		queryType, document := queryTypes[len(queries)%len(queryTypes)], source.GetDocument(random.IntN(source.GetDocumentCount()), 0)
		words, wordCount := strings.Fields(strings.ToLower(document.Body)), 2+random.IntN(3)
		if queryType == "phrase" {
			words = words[random.IntN(len(words)+1):]
		} else {
			words, wordCount = slices.Compact(slices.Sorted(slices.Values(slices.DeleteFunc(words, isNotWord)))), 1+random.IntN(4)
			random.Shuffle(len(words), func(i, j int) { words[i], words[j] = words[j], words[i] })
		}
		if queryType == "prefix" && len(words) > 0 {
			words[0], wordCount = words[0][:min(2+random.IntN(7), len(words[0]))], 1
		}
		if len(words) >= wordCount && !slices.ContainsFunc(words[:wordCount], isNotWord) {
			queries = append(queries, engineQuery{queryType, document.Org, strings.Join(words[:wordCount], " ")})
		}
	}
	return queries, nil
}

// writeFile creates a file in the run's directory, with what write produces, and makes it durable.
func (r *engineRun) writeFile(name string, write func(io.Writer) error) (path string, err error) {
	path = filepath.Join(r.directory, name)
	file, err := os.Create(path)
	if err != nil {
		return "", err
	}
	buffered := bufio.NewWriterSize(file, 1<<20)
	return path, errors.Join(write(buffered), buffered.Flush(), file.Sync(), file.Close())
}

func (r *engineRun) writeLines(name string, lineCount int, getLine func(int) any) (string, error) {
	return r.writeFile(name, func(w io.Writer) (err error) {
		encoder := json.NewEncoder(w)
		for i := 0; i < lineCount && err == nil; i++ {
			err = encoder.Encode(getLine(i))
		}
		return err
	})
}

func (r *engineRun) measureLucene(ctx context.Context) (string, error) {
	installation, installationErr := r.getInstallation()
	programPath, programErr := r.writeFile("LuceneBenchmark.java", func(w io.Writer) error {
		_, err := w.Write(luceneSource)
		return err
	})
	corpusPath, corpusErr := r.writeLines("corpus.ndjson", r.source.GetDocumentCount(), func(i int) any { return r.source.GetDocument(i, 0) })
	queryPath, queryErr := r.writeLines("queries.ndjson", len(r.queries), func(i int) any { return r.queries[i] })
	if err := errors.Join(installationErr, programErr, corpusErr, queryErr); err != nil {
		return "", err
	}
	command := exec.CommandContext(ctx, filepath.Join(installation.GetJavaHome(), "bin", "java"),
		"-Xms8g", "-Xmx8g", "-XX:+AlwaysPreTouch", "-XX:+UseTransparentHugePages", "-XX:+UseSerialGC",
		"--add-modules=jdk.incubator.vector", "--enable-native-access=ALL-UNNAMED",
		"--class-path", filepath.Join(installation.GetHome(), "lib", "*"), programPath,
		corpusPath, queryPath, filepath.Join(r.directory, "index"), strconv.FormatBool(r.usesPlainAnalysis),
		strconv.Itoa(indexThreadCount), fmt.Sprint(minQueryCPUTime.Seconds()))
	command.Stderr = os.Stderr
	figures, err := command.Output()
	return strings.TrimSpace(string(figures)), err
}
