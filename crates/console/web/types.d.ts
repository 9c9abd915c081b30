// What the operator's endpoints answer. `src/overview.rs` and the coordinator's `Status` define them.

interface NodeStatus {
  incarnation: string;
  name: string;
  address: string;
  region: string;
  release: string;
  standing: "serving" | "unreachable" | "draining" | "expired";
  silent_ms: number;
  shards: number;
  log_lag_ms: number;
  bad_disk: boolean;
  defect?: string;
  held_off_ms: number;
}

interface Cluster {
  coordinator: Status | null;
  nodes: Pick<NodeStatus, "name" | "address" | "region" | "release">[];
  group_shards: number;
}

interface Enrolled {
  role: "node" | "coordinator";
  name: string;
  address: string;
  region: string;
}

interface Roster {
  processes: [Enrolled, answers: boolean][];
  bucket_problem: string | null;
}

/** A node or a coordinator, from all that is known of it. */
interface Process extends Enrolled, Partial<Omit<NodeStatus, keyof Enrolled>>, Partial<Vitals> {
  word: string;
  tone: Tone;
}

interface ShardRun {
  /** The first shard, and the one after the last. */
  span: [number, number];
  owner: string | null;
  epoch: number;
  moving: boolean;
}

interface Status {
  term: number;
  leader: string;
  nodes: NodeStatus[];
  groups: { group: number; home: string; tenants: number }[];
  shards: ShardRun[];
  shards_moved: number;
  shards_failed_over: number;
  awaited?: { waited_ms: number };
}

interface Percentiles {
  p50_ms: number;
  p99_ms: number;
}

interface Rates {
  requests: number;
  errors: number;
  shed: number;
  writes: number;
  request_time: Percentiles | null;
  write_time: Percentiles | null;
  save_time: Percentiles | null;
  store_time: Percentiles | null;
}

interface Vitals extends Rates {
  objects: number;
  processes: number;
  memory_bytes: number;
  unsaved_seconds: number;
  unrenewed_seconds: number;
  delay_micros: number;
  barred_shards: number;
  unreadable: number;
}

interface HotObject {
  tenant: string;
  function: string | null;
  class: string;
  id: string;
  name: string | null;
  shard: number;
  node: string;
  calls: number;
}

interface Figures {
  seconds: [number, Rates][];
  nodes: Record<string, Vitals | undefined>;
  tenants: Record<string, number>;
  failures: Record<string, number>;
  exceptions: Record<string, number>;
  cores: Record<string, number>;
  hottest: HotObject[];
}

interface Outage {
  /** Empty for the cluster as a whole. */
  node: string;
  detail: string;
}

interface Tenant {
  name: string;
  group: number;
  suspended: boolean;
  is_over_quota?: boolean;
  functions: number;
}

interface UsageRow {
  from: string;
  tenant: string;
  requests: number;
  cpu_microseconds: number;
  egress_bytes: number;
  operations: Record<string, number>;
  stored_bytes: Record<string, number>;
}

interface UsageReport {
  rows: UsageRow[];
  damaged: string[];
}

interface Deployment {
  tenant: string;
  function: string;
  versions: [string, number][];
  routes: string[];
  modified_ms: number;
}

interface Restorable {
  /** A database has none. */
  function: string | null;
  name: string;
  from_ms: number;
}

interface Past {
  namespaces: Restorable[];
  bytes: number;
  is_shared: boolean;
}

interface PastDeployment {
  created_ms: number;
  versions: [string, number][];
  message: string | null;
}

type Tone = "good" | "warn" | "bad" | "plain";

interface ClusterEvent {
  ms: number;
  tone: Tone;
  text: string;
}

/** `src/traces.rs` defines it. */
interface Phases {
  seconds: number;
  /** Each with its meaning, in the order in which a write meets them. */
  phases: [string, string][];
  writes: Breakdown;
  reads: Breakdown;
}

interface Breakdown {
  traces: number;
  typical: Band;
  slowest: Band;
  culprits: Culprit[];
}

interface Band {
  phases_ms: Record<string, number>;
}

interface Culprit {
  node: string;
  share: number;
  phase: string;
}

interface Room {
  tenant: string;
  function: string;
  at: string;
  rate: number;
  region: string;
  request_cpu_ms: number;
  measured_requests: number;
  needed_cores: number;
  other_sales_cores: number;
  free_cores: number;
  fits: boolean;
}
