// Code generated from sdk by npm run build. DO NOT EDIT.
var c="an asset is given as its denomination, such as (await client.asset('EUR')).denomination; for dollars, leave it out";function m(n){if(n===void 0)return"";let{id:t,symbol:r}=n??{};if(typeof t!="s\
tring"||t===""&&r&&r!=="USD")throw new TypeError(c);return t}function s(n){if(!m(n))return 2;if(!Number.isInteger(n.decimals))throw new TypeError(c);return n.decimals}function l(n,t){if(n<0n)return`-${l(
-n,t)}`;let r=s(t),i=String(n).padStart(r+1,"0");return r?`${i.slice(0,-r)}.${i.slice(-r)}`:i}function d(n,t){if(n<0n)return`-${d(-n,t)}`;let r=l(n,t).replace(/^\d+/,i=>BigInt(i).toLocaleString("en-US"));
return t?.id?`${r} ${t.symbol}`:`$${r}`}var u=/^(\d+(\.\d+)?|\d{1,3}(,\d{3})+\.\d+)$/;function f(n,t){let[r,i]=[t?.id?n:n.replace(/^\$/,""),s(t)],[o="",e=""]=r.split(".");if(!u.test(r)||e.length>i||o.
includes(",")&&e.length<i)throw new Error(`"${n}" is not an amount; write ${p(t)}`);let a=BigInt(o.replaceAll(",","")+e.padEnd(i,"0"));if(a>=2n**64n)throw new Error(`${n} is more money than an account\
 can hold`);return a}function p(n){return n?.id?n.decimals===0?`a whole number of ${n.symbol}, such as 25`:`a number of ${n.symbol} with at most ${n.decimals} places after the point, such as 25 or 25.\
5`:"dollars, with at most two places for cents, such as 25 or 25.50"}var g=n=>d(n),h=n=>f(n);export{m as assetId,d as formatAmount,g as formatDollars,f as parseAmount,h as parseDollars,l as plainAmount};
