// Code generated from sdk by npm run build. DO NOT EDIT.
var a=n=>n?.id?n.decimals:2;function l(n,t){if(n<0n)return`-${l(-n,t)}`;let o=a(t),r=String(n).padStart(o+1,"0");return o?`${r.slice(0,-o)}.${r.slice(-o)}`:r}function d(n,t){if(n<0n)return`-${d(-n,t)}`;
let o=l(n,t).replace(/^\d+/,r=>BigInt(r).toLocaleString("en-US"));return t?.id?`${o} ${t.symbol}`:`$${o}`}var m=/^(\d+(\.\d+)?|\d{1,3}(,\d{3})+\.\d+)$/;function s(n,t){let[o,r]=[t?.id?n:n.replace(/^\$/,
""),a(t)],[e="",i=""]=o.split(".");if(!m.test(o)||i.length>r||e.includes(",")&&i.length<r)throw new Error(`"${n}" is not an amount; write ${u(t)}`);let c=BigInt(e.replaceAll(",","")+i.padEnd(r,"0"));if(c>=
2n**64n)throw new Error(`${n} is more money than an account can hold`);return c}function u(n){return n?.id?n.decimals===0?`a whole number of ${n.symbol}, such as 25`:`a number of ${n.symbol} with at m\
ost ${n.decimals} places after the point, such as 25 or 25.5`:"dollars, with at most two places for cents, such as 25 or 25.50"}var p=n=>d(n),g=n=>s(n);export{d as formatAmount,p as formatDollars,s as parseAmount,g as parseDollars,l as plainAmount};
