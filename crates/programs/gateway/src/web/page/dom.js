// Views are functions from data to descriptions of elements, and `patch` makes the document match.
//
// A string only ever becomes a text node, so SQL, keys and names need no escaping. Elements are changed in
// place, so a selection, the focus and a tap in progress all survive the next update.

const SVG = 'http://www.w3.org/2000/svg';

/** Describes an element, as in `h('a.big.red', {href}, ...children)`. Attributes are optional, and empty
 * children are dropped. */
export function h(name, ...rest) {
  const [tag, ...classes] = name.split('.');
  const given = rest[0]?.constructor === Object && !rest[0].tag ? rest.shift() : {};
  const attributes = { ...given, class: [...classes, given.class].filter(Boolean).join(' ') || null };
  return { tag, attributes, children: rest };
}

export function patch(parent, children) {
  const wanted = children.flat(Infinity).filter(child => child || child === 0);
  wanted.forEach((child, index) => {
    let node = parent.childNodes[index];
    if (node?.localName !== child.tag || !node) {
      const fresh = create(child, parent);
      node ? node.replaceWith(fresh) : parent.append(fresh);
      node = fresh;
    }
    if (child.tag) {
      setAttributes(node, child.attributes);
      patch(node, child.children);
    } else if (node.data !== String(child)) {
      node.data = child;
    }
  });
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
}

function create({ tag }, parent) {
  if (!tag) return document.createTextNode('');
  return document.createElementNS(tag === 'svg' ? SVG : parent.namespaceURI, tag);
}

function setAttributes(node, attributes) {
  const before = node.lastAttributes ?? {};
  for (const name of Object.keys({ ...before, ...attributes })) {
    const value = attributes[name];
    if (value === before[name]) continue;
    // The Content Security Policy forbids the `style` attribute, but allows the property.
    if (name === 'style') node.style.cssText = value ?? '';
    else if (value == null) node.removeAttribute(name);
    else node.setAttribute(name, value);
  }
  node.lastAttributes = attributes;
}

/** Formats a fraction as a CSS percentage. */
export const along = share => `${(100 * Math.min(1, Math.max(0, share || 0))).toFixed(2)}%`;

export const card = (name, title, aside, ...body) =>
  h(`section.card.${name}`, h('div.heading', h('h2', title), aside), body);

export const meter = share => h('span.meter', h('i', { style: `width: ${along(share)}` }));

/** Renders a list of figures, each given as `[name, value, remark]`. */
export const facts = (name, rows) => h(`dl.${name}`, rows.filter(Boolean).map(([term, value, remark]) =>
  h('div', h('dt', term), h('dd', value, remark && h('small', remark)))));

/** Renders a group of buttons, of which one is selected. `main.js` keeps the choice under `name`. */
export const tabs = (name, options, chosen) => h('div.tabs', options.map(option =>
  h('button', { 'data-choice': name, value: option, 'aria-pressed': option === chosen }, option)));
