// Building and updating the page. Text is only ever inserted as text, since clients choose names.

/** A feed stands still while somebody is aiming at one of its rows. */
const HELD = ".feed:hover, .feed:has(:focus-visible)";

/** Makes an element from a `tag.class.class`, optional attributes, and children. */
export function h(selector, ...rest) {
  const [tag, ...classes] = selector.split(".");
  const element = document.createElement(tag);
  element.className = classes.join(" ");
  const attributes = rest[0]?.constructor === Object ? rest.shift() : {};
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...flatten(rest));
  return element;
}

/** Changes only what differs, so that a click, the focus or a selection survives a refresh. */
export function update(parent, ...children) {
  const wanted = flatten(children).map((it) => (it instanceof Node ? it : new Text(it)));
  wanted.forEach((fresh, index) => {
    const old = parent.childNodes[index];
    if (!old) parent.append(fresh);
    else if (!old.cloneNode().isEqualNode(fresh.cloneNode())) old.replaceWith(fresh);
    else if (old instanceof Element && !old.matches(HELD)) update(old, [...fresh.childNodes]);
  });
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
}

function flatten(children) {
  return children.flat(Infinity).filter((child) => child != null && child !== false);
}

export const $ = (selector) => document.querySelector(selector);
