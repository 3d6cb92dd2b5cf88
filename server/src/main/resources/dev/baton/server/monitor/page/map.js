// The map of all partitions: a block for each topic, and a square for each partition.

export const PHASES = ['planned', 'shadowing', 'sealed', 'draining', 'held', 'released'];
const HEALTHS = ['', 'recovering by itself', 'a member is down', 'unavailable'];
const SIZES_PX = [18, 14, 12, 10, 8, 7, 6, 5, 4, 3];
const WANTED_HEIGHT_PX = 440;
const LABEL_PX = 16;
const NAME_ORDER = new Intl.Collator('en', {numeric: true});

export const colour = (name) =>
  getComputedStyle(document.documentElement).getPropertyValue(`--${name}`);

/** Sizes a canvas for the screen's density, and gives a context that counts in CSS pixels. */
export function prepare(canvas, height) {
  canvas.style.height = `${height}px`;
  canvas.width = canvas.clientWidth * devicePixelRatio;
  canvas.height = height * devicePixelRatio;
  const context = canvas.getContext('2d');
  context.scale(devicePixelRatio, devicePixelRatio);
  return context;
}

/** Each cell has 3 bits of phase, 2 of health and 11 of leader. See PartitionSummary.java. */
function decode(base64) {
  const text = atob(base64);
  return Uint16Array.from(
    {length: text.length / 2},
    (_, i) => (text.charCodeAt(2 * i) << 8) | text.charCodeAt(2 * i + 1),
  );
}
const phaseOf = (cell) => PHASES[(cell >> 13) - 1] ?? 'outside';
const healthOf = (cell) => (cell >> 11) & 3;
const leaderOf = (cell) => cell & 0x7ff;
const hasMemberDown = (cell) => HEALTHS[healthOf(cell)] === 'a member is down';
const shadeOf = (cell) =>
  HEALTHS[healthOf(cell)] === 'unavailable' ? 'unavailable' : phaseOf(cell);

/** Fills bands from left to right. A topic that is wider than a band continues in the next. */
function layOut(topics, width, size) {
  const sizes = topics.map((topic) => topic.partitions).sort((a, b) => a - b);
  const median = sizes[sizes.length >> 1] ?? 1;
  const rows = Math.min(Math.max(Math.round(Math.sqrt(median / 3)), 1), 16);
  const labelled = topics.length <= 120;
  const gap = labelled ? 12 : rows > 1 ? size : 0;
  const top = labelled ? LABEL_PX : 0;
  const band = top + rows * size + (labelled ? 4 : gap);
  const blocks = [];
  let x = 0,
    y = top;
  for (const topic of topics) {
    for (let index = 0; index < topic.partitions; ) {
      const columns = Math.min(
        Math.ceil((topic.partitions - index) / rows),
        Math.floor(width / size) || 1,
      );
      const span = Math.max(columns * size, labelled ? 84 : 0);
      if (x > 0 && x + span > width) [x, y] = [0, y + band];
      const cells = Math.min(columns * rows, topic.partitions - index);
      blocks.push({topic, index, cells, x, y, span});
      index += cells;
      x += span + gap;
    }
  }
  return {blocks, size, rows, labelled, height: y + rows * size};
}

function shortened(context, text, width) {
  if (context.measureText(text).width <= width) return text;
  // Names often differ only at the end, so the middle goes.
  for (let kept = Math.min(text.length, width >> 2) >> 1; ; kept--) {
    const short = `${text.slice(0, kept)}…${text.slice(-kept)}`;
    if (kept <= 1 || context.measureText(short).width <= width) return short;
  }
}

export class PartitionMap {
  #canvas;
  #tip;
  #layout;
  #shape;
  #pointer;
  #cells = new Uint16Array();
  #topics = [];
  #nodes = [];
  #filter = '';

  constructor(canvas, tip) {
    this.#canvas = canvas;
    this.#tip = tip;
    canvas.addEventListener('pointermove', (event) => this.#point(event));
    canvas.addEventListener('pointerleave', () => this.#point(null));
    addEventListener('resize', () => this.#draw());
    matchMedia('(prefers-color-scheme: dark)').addEventListener('change', () => this.#draw());
  }

  /** Draws the overview, and gives how many partitions have each shade. */
  update({cells, topics, status}) {
    const before = this.#cells,
      shape = JSON.stringify([topics, this.#canvas.clientWidth]);
    this.#cells = decode(cells);
    this.#nodes = status.clusters.flatMap((cluster) =>
      cluster.nodes.map((node) => `${node.id} of ${cluster.name}`),
    );
    if (shape === this.#shape) {
      this.#paint((i) => this.#cells[i] !== before[i]);
    } else {
      let end = 0;
      this.#shape = shape;
      this.#topics = topics
        .map((topic) => {
          end += topic.partitions;
          return {...topic, first: end - topic.partitions};
        })
        .sort((a, b) => a.internal - b.internal || NAME_ORDER.compare(a.name, b.name));
      this.#draw();
    }
    const shades = {'member-down': this.#cells.filter(hasMemberDown).length};
    for (const cell of this.#cells) shades[shadeOf(cell)] = (shades[shadeOf(cell)] ?? 0) + 1;
    return shades;
  }

  filter(text) {
    this.#filter = text.trim().toLowerCase();
    this.#draw();
  }

  #draw() {
    const shown = this.#topics.filter((topic) => topic.name.toLowerCase().includes(this.#filter));
    for (const size of SIZES_PX) {
      this.#layout = layOut(shown, this.#canvas.clientWidth, size);
      if (this.#layout.height <= WANTED_HEIGHT_PX) break;
    }
    const context = prepare(this.#canvas, this.#layout.height);
    context.font = '11px system-ui, sans-serif';
    context.fillStyle = colour('quiet');
    for (const {topic, x, y, span} of this.#layout.labelled ? this.#layout.blocks : []) {
      context.fillText(shortened(context, topic.name, span), x, y - 4);
    }
    this.#paint(() => true);
  }

  /** Most seconds change few cells, so only those are painted. */
  #paint(isChanged) {
    const {blocks, size, rows} = this.#layout;
    const context = this.#canvas.getContext('2d');
    const side = size - 1,
      stripe = Math.ceil(side / 3),
      colours = {};
    let inUse;
    const fill = (shade, ...rectangle) => {
      if (shade !== inUse) context.fillStyle = colours[shade] ??= colour(shade);
      inUse = shade;
      context.fillRect(...rectangle);
    };
    for (const {topic, index, cells, x, y} of blocks) {
      for (let i = 0, place = topic.first + index; i < cells; i++, place++) {
        if (isChanged(place)) {
          const left = x + Math.floor(i / rows) * size,
            top = y + (i % rows) * size;
          fill(shadeOf(this.#cells[place]), left, top, side, side);
          if (hasMemberDown(this.#cells[place]))
            fill('member-down', left, top + side - stripe, side, stripe);
        }
      }
    }
    this.#point(this.#pointer);
  }

  #point(pointer) {
    this.#pointer = pointer;
    const text = pointer && this.#describe(pointer.clientX, pointer.clientY);
    this.#tip.hidden = !text;
    if (text) {
      this.#tip.textContent = text;
      this.#tip.style.left = `${Math.min(pointer.clientX + 14, innerWidth - this.#tip.offsetWidth - 24)}px`;
      this.#tip.style.top = `${pointer.clientY + 14}px`;
    }
  }

  #describe(clientX, clientY) {
    const {left, top} = this.#canvas.getBoundingClientRect();
    const {blocks, size, rows} = this.#layout;
    for (const {topic, index, cells, x, y} of blocks) {
      const column = Math.floor((clientX - left - x) / size),
        row = Math.floor((clientY - top - y) / size);
      const i = column * rows + row;
      if (column >= 0 && row >= 0 && row < rows && i < cells) {
        const cell = this.#cells[topic.first + index + i];
        const name =
          topic.internal && topic.partitions === 1 ? topic.name : `${topic.name}-${index + i}`;
        const phase = phaseOf(cell) === 'outside' ? '' : phaseOf(cell);
        const leader = this.#nodes[leaderOf(cell)];
        return [name, phase, leader && `led by ${leader}`, HEALTHS[healthOf(cell)]]
          .filter(Boolean)
          .join('\n');
      }
    }
    return null;
  }
}
