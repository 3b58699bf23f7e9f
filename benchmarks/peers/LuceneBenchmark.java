import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;
import org.apache.lucene.analysis.*;
import org.apache.lucene.analysis.cjk.CJKBigramFilter;
import org.apache.lucene.analysis.miscellaneous.ASCIIFoldingFilter;
import org.apache.lucene.analysis.miscellaneous.WordDelimiterGraphFilter;
import org.apache.lucene.analysis.snowball.SnowballFilter;
import org.apache.lucene.analysis.standard.StandardTokenizer;
import org.apache.lucene.document.*;
import org.apache.lucene.index.*;
import org.apache.lucene.search.*;
import org.apache.lucene.store.*;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.QueryBuilder;

/**
 * The Lucene side of the engine comparisons, which engine.go starts. It measures queries if there are any, and
 * otherwise indexing, per CPU-second of the process.
 *
 * <p>Arguments: CORPUS_FILE QUERY_FILE INDEX_DIRECTORY IS_PLAIN_ANALYSIS THREAD_COUNT MIN_QUERY_CPU_SECONDS
 */
public class LuceneBenchmark {
  static final int HIT_LIMIT = 10;
  /** The warm-up indexes one document in this many. */
  static final int INDEX_WARM_UP_DIVISOR = 4;
  static final int UNTIMED_THREAD_COUNT = 8;
  static final long WARM_UP_ROUND_NANOSECONDS = TimeUnit.SECONDS.toNanos(4);
  static final int MIN_WARM_UP_ROUND_COUNT = 4;
  static final int MAX_WARM_UP_ROUND_COUNT = 12;
  /** The queries are warm after a round in which the JIT compilers worked for less than this. */
  static final long WARM_COMPILATION_MILLISECONDS = 100;

  interface ThreadBody {
    void run(int threadIndex) throws IOException;
  }

  static double getCpuSeconds() {
    return ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getProcessCpuTime() / 1e9;
  }

  static void runThreads(int threadCount, ThreadBody body) throws Exception {
    try (ExecutorService pool = Executors.newFixedThreadPool(threadCount)) {
      List<Callable<Void>> tasks = new ArrayList<>();
      for (int i = 0; i < threadCount; i++) {
        int threadIndex = i;
        tasks.add(() -> {
          body.run(threadIndex);
          return null;
        });
      }
      for (Future<Void> result : pool.invokeAll(tasks)) result.get();
    }
  }

  static List<Map<String, String>> readRecords(String file) throws IOException {
    List<Map<String, String>> records = new ArrayList<>();
    try (JsonParser parser = new JsonFactory().createParser(Path.of(file).toFile())) {
      while (parser.nextToken() != null) {
        Map<String, String> record = new HashMap<>();
        for (String name; (name = parser.nextFieldName()) != null; ) record.put(name, parser.nextTextValue());
        records.add(record);
      }
    }
    return records;
  }

  static Analyzer createAnalyzer(boolean isPlain) {
    int splitFlags = WordDelimiterGraphFilter.GENERATE_WORD_PARTS | WordDelimiterGraphFilter.GENERATE_NUMBER_PARTS
        | WordDelimiterGraphFilter.SPLIT_ON_CASE_CHANGE | WordDelimiterGraphFilter.SPLIT_ON_NUMERICS;
    return new Analyzer() {
      @Override
      protected TokenStreamComponents createComponents(String fieldName) {
        Tokenizer tokenizer = new StandardTokenizer();
        TokenStream tokens = isPlain
            ? new LowerCaseFilter(tokenizer)
            : new CJKBigramFilter(
                new ASCIIFoldingFilter(new LowerCaseFilter(new WordDelimiterGraphFilter(tokenizer, splitFlags, null))));
        return new TokenStreamComponents(tokenizer, new SnowballFilter(tokens, "English"));
      }
    };
  }

  /** Builds and commits an index. With isForQueries, it is one segment that is sorted by organization. */
  static void buildIndex(Directory directory, Analyzer analyzer, List<Map<String, String>> records, int threadCount,
      boolean isForQueries) throws Exception {
    IndexWriterConfig config = new IndexWriterConfig(analyzer);
    config.setOpenMode(IndexWriterConfig.OpenMode.CREATE).setRAMBufferSizeMB(2000).setUseCompoundFile(false);
    config.getMergePolicy().setNoCFSRatio(0);
    if (isForQueries) config.setIndexSort(new Sort(new SortField("org", SortField.Type.STRING)));
    try (IndexWriter writer = new IndexWriter(directory, config)) {
      runThreads(threadCount, thread -> {
        long size = records.size();
        for (var record : records.subList((int) (size * thread / threadCount), (int) (size * (thread + 1) / threadCount))) {
          Document document = new Document();
          document.add(new BinaryDocValuesField("id", new BytesRef(record.get("id"))));
          document.add(new StringField("org", record.get("org"), Field.Store.NO));
          if (isForQueries) document.add(new SortedDocValuesField("org", new BytesRef(record.get("org"))));
          document.add(new TextField("body", record.get("body"), Field.Store.NO));
          writer.addDocument(document);
        }
      });
      if (isForQueries) writer.forceMerge(1);
    }
  }

  static void measureIndexing(Directory directory, Analyzer analyzer, List<Map<String, String>> records, int threadCount)
      throws Exception {
    long textBytes = records.stream().mapToLong(r -> r.get("body").getBytes(StandardCharsets.UTF_8).length).sum();
    buildIndex(directory, analyzer, records.subList(0, records.size() / INDEX_WARM_UP_DIVISOR), threadCount, false);
    System.gc();
    double start = getCpuSeconds();
    buildIndex(directory, analyzer, records, threadCount, false);
    double cpuSeconds = getCpuSeconds() - start;
    long indexBytes = 0;
    for (String name : directory.listAll()) indexBytes += directory.fileLength(name);
    System.out.printf(Locale.ROOT, "mb_per_cpu_second=%.1f size_ratio=%.3f%n", textBytes / 1e6 / cpuSeconds,
        (double) indexBytes / textBytes);
  }

  /** Analyzes and executes one query, reads the IDs of its hits, and returns their number. */
  static int executeQuery(IndexSearcher searcher, QueryBuilder builder, Map<String, String> record, boolean filtersByOrg)
      throws IOException {
    Query query = switch (record.get("type")) {
      case "phrase" -> builder.createPhraseQuery("body", record.get("words"));
      case "prefix" -> new PrefixQuery(new Term("body", record.get("words")));
      case "or" -> builder.createBooleanQuery("body", record.get("words"), BooleanClause.Occur.SHOULD);
      default -> builder.createBooleanQuery("body", record.get("words"), BooleanClause.Occur.MUST);
    };
    if (filtersByOrg) {
      query = new BooleanQuery.Builder()
          .add(query, BooleanClause.Occur.MUST)
          .add(new TermQuery(new Term("org", record.get("org"))), BooleanClause.Occur.FILTER)
          .build();
    }
    ScoreDoc[] hits = searcher.search(query, new TopScoreDocCollectorManager(HIT_LIMIT, HIT_LIMIT)).scoreDocs;
    Arrays.sort(hits, Comparator.comparingInt(hit -> hit.doc));
    BinaryDocValues ids = MultiDocValues.getBinaryValues(searcher.getIndexReader(), "id");
    for (ScoreDoc hit : hits) {
      if (!ids.advanceExact(hit.doc) || ids.binaryValue().utf8ToString().isEmpty()) {
        throw new IllegalStateException("missing id doc value for doc=" + hit.doc);
      }
    }
    return hits.length;
  }

  static void measureQueries(Directory directory, Analyzer analyzer, List<Map<String, String>> allQueries,
      double minCpuSeconds) throws Exception {
    IndexSearcher searcher = new IndexSearcher(DirectoryReader.open(directory));
    searcher.setQueryCache(null);
    boolean filtersByOrg = MultiTerms.getTerms(searcher.getIndexReader(), "org").size() > 1;
    QueryBuilder builder = new QueryBuilder(analyzer);
    System.gc();
    // One thread leaves the other cores to the compilers. Among several, they starve.
    int queryIndex = 0;
    List<Map<String, String>> shuffled = new ArrayList<>(allQueries);
    Collections.shuffle(shuffled, new Random(1));
    for (int round = 1; round <= MAX_WARM_UP_ROUND_COUNT; round++) {
      long compilationStart = ManagementFactory.getCompilationMXBean().getTotalCompilationTime();
      for (long start = System.nanoTime(); System.nanoTime() - start < WARM_UP_ROUND_NANOSECONDS; queryIndex++) {
        executeQuery(searcher, builder, shuffled.get(queryIndex % shuffled.size()), filtersByOrg);
      }
      long compilationMilliseconds = ManagementFactory.getCompilationMXBean().getTotalCompilationTime() - compilationStart;
      System.err.printf("warm-up round=%d queries=%d compilation_ms=%d%n", round, queryIndex, compilationMilliseconds);
      if (round >= MIN_WARM_UP_ROUND_COUNT && compilationMilliseconds < WARM_COMPILATION_MILLISECONDS) break;
    }
    for (String type : List.of("or", "and", "phrase", "prefix")) {
      List<Map<String, String>> queries = allQueries.stream().filter(query -> query.get("type").equals(type)).toList();
      double queryCount = 0, hitCount = 0, start = getCpuSeconds();
      do {
        for (Map<String, String> query : queries) hitCount += executeQuery(searcher, builder, query, filtersByOrg);
        queryCount += queries.size();
      } while (getCpuSeconds() - start < minCpuSeconds);
      System.out.printf(Locale.ROOT, "%s_per_cpu_second=%.0f %1$s_mean_hits=%.3f ", type,
          queryCount / (getCpuSeconds() - start), hitCount / queryCount);
    }
  }

  public static void main(String[] arguments) throws Exception {
    List<Map<String, String>> queries = readRecords(arguments[1]);
    Directory directory = new MMapDirectory(Path.of(arguments[2]));
    Analyzer analyzer = createAnalyzer(Boolean.parseBoolean(arguments[3]));
    if (queries.isEmpty()) {
      measureIndexing(directory, analyzer, readRecords(arguments[0]), Integer.parseInt(arguments[4]));
    } else {
      buildIndex(directory, analyzer, readRecords(arguments[0]), UNTIMED_THREAD_COUNT, true);
      measureQueries(directory, analyzer, queries, Double.parseDouble(arguments[5]));
    }
  }
}
