// The only way that anything reaches the page. A string always becomes a text node, so no user's text is ever markup.

const SVG_TAGS = ['svg', 'polygon', 'polyline'];

/** An element. The tag may carry classes, as in 'td.number'. False and missing children and attributes are left out. */
export function h(tag, ...children) {
  const [name, ...classes] = tag.split('.');
  const element = SVG_TAGS.includes(name)
    ? document.createElementNS('http://www.w3.org/2000/svg', name)
    : document.createElement(name);
  if (classes.length) element.classList.add(...classes);
  for (const child of children.flat(2)) {
    if (child?.constructor === Object) {
      Object.entries(child).filter(([, value]) => isPresent(value)).forEach(entry => element.setAttribute(...entry));
    } else if (isPresent(child)) {
      element.append(child);
    }
  }
  return element;
}

/** Makes an element's content look like this, changing only what differs, so that focus, scrolling and selections last. */
export function show(id, ...children) {
  matchChildren(document.getElementById(id), h('div', ...children));
}

/** A table, or a sentence if there are no rows. A heading that starts with > is over numbers. */
export function table(headings, rows, ifEmpty) {
  if (!rows.length) return h('p.quiet', ifEmpty);
  const head = headings.map(text => (text.startsWith('>') ? h('th.number', text.slice(1)) : h('th', text)));
  return h('table', h('thead', h('tr', head)), h('tbody', rows));
}

/** Text of any length, which is cut to fit and shown whole under the pointer. */
export function clipped(tag, text) {
  return h(`${tag}.clipped`, { title: text }, text);
}

export function bar(value, max, label) {
  return h('progress', { value, max: max || 1, 'aria-label': label });
}

function isPresent(value) {
  return value !== false && value !== null && value !== undefined;
}

function matchChildren(shown, wanted) {
  const children = [...wanted.childNodes];
  children.forEach((child, i) => {
    const old = shown.childNodes[i];
    if (!old) shown.append(child);
    else if (old.nodeName !== child.nodeName) old.replaceWith(child);
    else if (!old.isEqualNode(child)) match(old, child);
  });
  while (shown.childNodes.length > children.length) shown.lastChild.remove();
}

function match(shown, wanted) {
  if (shown.nodeType === Node.TEXT_NODE) {
    shown.data = wanted.data;
    return;
  }
  shown.getAttributeNames().filter(name => !wanted.hasAttribute(name)).forEach(name => shown.removeAttribute(name));
  for (const { name, value } of wanted.attributes) shown.setAttribute(name, value);
  matchChildren(shown, wanted);
}
